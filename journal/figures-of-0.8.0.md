# The figures of 0.8.0

The performance page had runs of 3 to 5 s, of several builds. Single runs of 30 s then showed tails that those had hidden, because the log had not wrapped nor the memory filled. So the page now has one series of 30 s runs, and nothing else.

## The series

0.7.0 (4343e1fd) and d344cdb1 ran in turn, three rounds each, on a fresh VM with 32 AMD EPYC cores, AVX2 and Linux 6.18. The testnet of d344cdb1 drove both. No run is left out. Later fixes to repair were not timed.

```sh
bench/node.py --program FILE --flags='--start-in=2 --settle=0.6 --node-arg=--log-limit=2GiB' lone:30 bursts:30 ...
bench/plot_latency.py bench/latency.csv docs/latency.svg
```

Each cell has the p50, p99 and p99.9 in ms; the node's cores and the kernel's; MiB; bytes written for each byte of a block; and blocks complete. Rounds took 169 s for 0.7.0, and 370 s for 0.8.0.

| Case | Build | Round 1 | 2 | 3 |
| --- | --- | --- | --- | --- |
| Seconds that the VM's cores waited for its host | 0.7.0 | 5.1 | 1.0 | 4.5 |
| | 0.8.0 | 2.2 | 2.4 | **24.3** |
| The floor, for 3 s before the round | 0.7.0 | 0.43 **1.85** 3.16 | 0.33 0.48 0.61 | 0.39 0.67 1.12 |
| | 0.8.0 | 0.34 0.50 0.64 | 0.33 0.47 0.57 | 0.30 0.44 0.67 |
| `lone:30` | 0.7.0 | 1.3 5.6 12.8; 2.08+0.57; 97; 1.12; 75/75 | 1.0 1.8 5.5; 1.81+0.56; 93; 1.15; 75/75 | 1.1 2.0 7.0; 1.87+0.55; 94; 1.14; 75/75 |
| `lone:30` | 0.8.0 | 0.9 1.7 5.0; 1.36+0.59; 139; 1.18; 75/75 | 0.9 1.7 4.7; 1.37+0.56; 138; 1.18; 75/75 | 0.9 1.5 4.4; 1.31+0.56; 139; 1.18; 75/75 |
| `bursts:30` | 0.7.0 | 2.5 5.0 5.5; 0.99+0.17; 96; 1.09; 150/150 | 2.6 5.5 5.9; 0.98+0.16; 95; 1.09; 150/150 | 2.6 5.5 6.8; 0.94+0.17; 95; 1.09; 150/150 |
| `bursts:30` | 0.8.0 | 2.2 5.0 5.8; 0.62+0.17; 141; 1.13; 150/150 | 2.2 4.6 5.6; 0.64+0.17; 142; 1.13; 150/150 | 2.1 4.6 6.0; 0.62+0.18; 141; 1.13; 150/150 |
| `peak:30 --scale 0.6` | 0.7.0 | 1.2 2.4 4.9; 2.12+1.16; 104; 1.12; 150/150 | 1.3 2.6 7.3; 2.32+1.30; 104; 1.12; 150/150 | 1.3 2.8 4.4; 2.53+1.37; 105; 1.11; 150/150 |
| `peak:30 --scale 0.6` | 0.8.0 | 1.1 2.1 5.2; 1.39+1.17; 148; 1.14; 150/150 | 1.0 1.8 4.2; 1.43+1.21; 146; 1.15; 150/150 | 1.0 1.9 4.0; 1.31+1.10; 147; 1.15; 150/150 |
| `peak:30` | 0.7.0 | 1.5 2.8 5.2; 3.59+2.23; 107; 1.08; 150/150 | 1.4 2.8 4.2; 3.27+2.16; 108; 1.09; 150/150 | 1.7 328 344; 3.84+2.39; 137; 1.08; 150/150 **void** |
| `peak:30` | 0.8.0 | 1.1 2.2 7.0; 1.77+1.91; 151; 1.09; 150/150 | 1.1 2.1 6.5; 1.77+2.11; 153; 1.09; 150/150 | 1.0 1.9 3.7; 1.67+1.87; 150; 1.10; 150/150 |
| `peak-flood:30` | 0.7.0 | 53 inf inf; 7.34+6.32; 154; 1.39; 117/150 | 58 inf inf; 7.29+6.31; 154; 1.56; 104/150 | inf inf inf; 7.24+6.48; 170; 3.27; 49/150 |
| `peak-flood:30` | 0.8.0 | 1.5 3.1 7.2; 2.42+5.91; 154; 1.09; 150/150 | 1.4 2.9 6.0; 2.17+5.51; 153; 1.09; 150/150 | 1.4 3.0 7.6; 2.33+5.38; 154; 1.09; 150/150 |
| `early:30` | 0.8.0 | 0.4 0.9 3.3; 1.26+0.52; 140; 1.06; 75/75 | 0.4 0.9 3.4; 1.23+0.53; 141; 1.06; 75/75 | 0.4 0.9 5.4; 1.25+0.54; 140; 1.06; 75/75 |
| `forgers:30` | 0.8.0 | 1.6 3.8 10.5; 3.07+5.48; 165; 1.09; 150/150 | 1.6 3.8 17.9; 3.11+5.35; 168; 1.09; 150/150 | 1.7 4.4 29; 3.15+5.89; 192; 1.09; 150/150 |
| `huge-blocks:30` | 0.8.0 | 2.4 160 250; 3.07+2.66; 818; 1.21; 100/100 | 2.6 10.0 21; 3.19+2.83; 815; 1.22; 100/100 | 3.0 10.2 18.9; 3.46+2.95; 817; 1.22; 100/100 |
| `round:30` | 0.8.0 | 1.3 4.5 6.9; 1.73+1.73; 167; 1.10; 9600/9600 | 1.2 4.7 7.6; 1.64+1.68; 168; 1.11; 9600/9600 | 1.5 7.7 12.3; 1.98+1.98; 170; 1.10; 9600/9600 |
| `round-hostile:30` | 0.8.0 | 1.8 9.7 65; 2.66+2.17; 315; 2.14; 7200/7200 | 1.7 6.8 10.2; 2.72+2.12; 281; 2.14; 7200/7200 | 3.4 23 59; 3.38+2.34; 324; 2.11; 7200/7200 |
| `peak-member:30` | 0.8.0 | 1.3 5.4 52; 2.65+2.43; 223; 1.09; 150/150 | 1.4 4.6 7.7; 2.84+2.65; 235; 1.08; 150/150 | 1.9 8.1 14.3; 3.42+2.86; 240; 1.08; 150/150 **void** |

- No run had a violation. Every lie was reported, and the member did all of its relay duty, with a p99 of 6.9, 7.7 and 8.2 ms until a fragment left.
- Whole rounds had a p99 of 3.1, 3.0 and 8.4 ms, and beside hostile seats 9.2, 5.2 and 22.
- The first floor was disturbed, since its p99 is over four times its p50. The `lone` run after it is 0.7.0's worst, so the other two are the fairer comparison.
- In the void runs, 2% and 1% of the packets left late, by up to 487 and 115 ms.
- In the last three cases of 0.8.0's third round, the sync's p99 was 2.2, 4.8 and 2.5 ms. In the other rounds it was 0.8–0.9, 1.2–3.7 and 1.8.
- `restarts:30`, and `early:30` on 0.7.0, did not fit the time. Only the single run below covers the first.

**Gains.** Peak load takes half of 0.7.0's cores, and full load under three quarters. The peak flood costs no block, where 0.7.0 lost 33 to 101 of 150.

**No better, or worse.** Bursts have a p99 of 4.6–5.0 ms against 5.0–5.5, and the aim was 3. Full load's p99 is over three times the floor, and the aim was twice. A node holds about 45 MiB more, and at full load writes 1.18 bytes for each against 1.12–1.15.
Three tails stay open as bugs: [huge blocks](bugs/10490-huge-blocks-come-late.md), [round load](bugs/10491-round-load-slows-on-a-full-log.md) and [hostile seats](bugs/9821-hostile-seats-delay-subscribers.md).

## What runs of 3 to 5 s had hidden

These are single runs of ac700273, of 30 s, on the same kind of VM and with the same log limit unless stated. All had every block. [The short runs](figures-of-the-cost.md) are of an earlier build.

| Case | p50, p99, p99.9 in ms, or the p99 alone | Cores, and the kernel's | p99 in the short runs |
| --- | --- | --- | --- |
| `lone` | 1.0, 1.8, 5.8 | 1.42+0.56 | 1.7–2.2 |
| `early` | 0.4, 0.8, 3.9 | | 0.8–0.9 |
| `bursts` | 2.5, 6.3, 9.5 | 0.72 | 3.6–4.0 |
| `late-28mb` | 8.1, 26, 31 | | 26–37 |
| `restarts` | 1.1, 2.2, 6.1 | | 2.3–2.8 |
| `peak` | 1.0, 1.9, 4.0 | 1.70+1.99 | 3.1–3.3 |
| `peak-flood` | 1.4, 3.1, 8.1 | 2.37+5.61 | 3.3–5.6 |
| `forgers` | 1.5, 3.3, 23 | 2.88+5.42 | 7.6–22 |
| `peak-member` | 1.3, 4.5, 6.9 | | |
| `huge-blocks` | 63 and 426; 10.2 with a 16 GiB log | | 7–10 |
| `round` | 5.2 and 5.4; 3.0 with an 8 GiB log | | 2.6–2.9 |
| `quiet-round` | 2.1 | 1.10 | 1.9–2.0 |
| `round-hostile` | 9.0 and 7.6 | | 3.5–4.6 |
| `round-pulses` | 7.2 | | 4.5–6.3 |
| `round-faults` | 5.5 | | |

- `huge-blocks` held 820 MiB, and the log's own p99 was 75 to 340 ms.
- `round` had a p99 of about 2.5 ms in each second until the log wrapped at 11 s, and 5 to 7 after. The 8 GiB log never wrapped. The slow calls were the commit's own writes, at 3 to 5 ms, while closing the trimmed slots cost 0.5 to 1.2. The cause was not found.
- `round-faults` had 2 violations, because the 2 GiB log was trimmed past its stalled consumer.

## On a badly disturbed host

| Case | The VM's cores waited | Result |
| --- | --- | --- |
| `peak:120` | 704 s | **352 of 600 blocks,** with a sync p99 of 60 ms |
| `round:170` | 271 s | all 54,400 blocks, with a p99 of 14.6 ms |
| `round:30` | | a p99 of 9.7 ms |

## What left the page

The tables that only 0.7.0 had are in [its series](figures-after-0.6.0.md#the-figures-of-070), and `churn` is in [bug 993](bugs/993-dropped-sets-raise-a-liars-share.md). So slow disks, many consumers, dedicated cores and four cores have no figure for 0.8.0.
The page had two more figures of 0.7.0: `peak:600` once had a p99 of 3.2 ms on 3.8 cores and 160 MiB, and `follow-behind:33 --settle 10` had 2.4–2.7 ms.
