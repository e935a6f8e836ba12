# Figures after 0.7.0: the ring, the sieve and seats

[The senders](testnet-senders.md#senders-for-the-peak-flood) that made these runs possible have their own entry.

## Before the ring

The fixes after 0.7.0 were timed together, as 4343e1fd against 2c857a7d, with AVX2, in three alternating runs. They cost 1.9% more CPU.

| Load | 4343e1fd | 2c857a7d |
| --- | --- | --- |
| Full load: p99, ms | 1.9–2.6 | 2.1–2.6 |
| Full load: cores | 1.79–1.99 | 1.83–2.06 |
| Early ranges: p99, ms | 0.8–0.9 | 0.8–1.0 |
| Peak load: p99, ms | 3.5–3.8 | 3.5–3.8 |

## Was 0.7.0 worse in the flood than 6c29d806?

Bug 8101 said so: 0 to 19% of the blocks, against 16 to 81%. The senders had fallen behind in most of those runs, and the host was busier in two of 0.7.0's.

**With senders that keep up, we could not show a difference.** The diff has two changes that could cost blocks in a flood, so we gave 4bdf6b1c, which still had 0.7.0's reader, a switch for each:

- The shutter drops everything while an overflowing socket is read empty.
- A worker yields its core after each batch of a backlog.

The builds ran in turn on eight cores of a Xeon VM whose other cores were compiling. Cells give the blocks that came, and a star marks a void run.

| Packets a second; blocks | 6c29d806 | 0.7.0 | 4bdf6b1c | No shutter | No yield |
| --- | --- | --- | --- | --- | --- |
| 2.4 million; 15 | 0*, 0*, 0* | 0*, 0*, 0* | | | |
| 2.4 million; 20 | 0, 0, 3* | 0, 0, 0 | 0, 20, 8 | 5*, 20, 10* | 3*, 18, 0* |
| 2.0 million; 15 | 13, 3*, 5 | 8, 3, 1 | | | |
| 2.0 million; 20 | 6, 12, 9, 17 | | 20, 15, 20, 19* | 20, 20, 20, 20 | 20, 20, 20, 20 |

- All builds use 5.5 to 6.5 cores there, and are at the limit of reading sockets. A few thousand drops cost a block, so one build gives 0 or 20 blocks as the host's load changes.
- 0.7.0 had fewer blocks than 6c29d806 in the third row, and a later build with the same reader had more in the fourth. Both are within that spread.
- Neither switch has an effect that stands out from it. My guess from the diff was the shutter, and the runs neither prove nor clear it.
- Bursts and short slots also took more CPU in 0.7.0. From reading alone, the likely cause is that helpers were called after 300 µs and not 600, and stayed until the backlog was gone. That was not measured.

We stopped there, since the ring and the sieve replace that reader.

## What the testnet found in the new packet path

| Load | Fault | Outcome |
| --- | --- | --- |
| `early-copies`, `one-thread`, `false-versions`, each for 2 s | 1 or 2 blocks of 10. The mix of tactics hid it, since each then lasts only 0.5 s | Mended by sampling floods of copies |
| A flood with `owners = 1`, or a small `memory-limit` | The node stopped reading for good. The sieve asked only its oldest run whether room was needed, and a copy always says no | Mended by skipping copies |
| Floods beside 16 seats | Blocks lost at the socket, on under five cores of eight | Still so in one run below |

One fault was the testnet's. Its replays could complete a lagging seat's set before the leader sent it, which showed as a p99 of 200 ms beside a round p99 of 7.

## 0.7.0 against 610a68fa

Three alternating runs on a VM with 32 AMD EPYC cores, with one testnet for both and the log on disk. **It has no AVX-512, so all figures are for AVX2.**
The later fixes of the sieve (bugs 9940 and 9700, and copies that hid a full pool) are not in this build.

The floor's p99 before each run was 0.65, 0.92 and 0.77 ms for 0.7.0, and 0.59, 0.69 and 0.73 for the new build. The host took cores away in 0.7.0's first run and in the new build's third.
Each cell has the runs in order. A star marks a void run, and three cases ran twice in each round.

| Case | 0.7.0: blocks; p99, ms | Cores | New: blocks; p99, ms | Cores | Kernel's: 0.7.0; new |
| --- | --- | --- | --- | --- | --- |
| `lone:3` | all; 3.7, 2.6, 2.9, 2.2, 3.3, 2.4 | 1.74–2.31 | all; 2.7, 2.8, 2.4, 2.7, 2.0, 2.4 | 1.40–1.64 | 0.5–0.6; 0.6–0.7 |
| `early:3` | all; 1.8, 1.1, 0.9 | 1.92–2.32 | all; 1.0, 0.8, 0.9 | 1.45–1.56 | 0.5–0.6; 0.6 |
| `peak:3` | all; 8.1, 3.4, 3.8, 3.1, 3.5, 3.1 | 3.37–4.29 | all; 3.5, 3.6, 3.3, 4.6, 3.0, 3.8 | 1.85–2.17 | 2.1–2.5; 2.1–2.2 |
| `peak-flood:3` | 0*, 5, 0, 1, 3, 6 of 15 | 5.3–7.2 | all; 6.8*, 5.6, 5.0, 12.3, 8.4, 26 | 2.32–3.13 | 5.4–6.6; 5.4–6.4 |
| `forgers:4` | 0, 2*, 3 of 20 | 6.4–7.3 | all but 17 of 20* once; 13.3, 17.4, 16.1, 17.9, never*, 44 | 3.28–4.52 | 5.4–6.0; 5.4–6.0 |
| `huge-blocks:5` | 16, 17, 17 of 17; never, 66, 38 | 5.4–5.6 | 17, 17, 8*; 11.3, 7.7, never | 2.98–3.63 | 3.1–3.2; 2.6–2.8 |
| `peak-flood-no-rights:3` | 0, 0, 4 of 15 | 6.9–7.2 | 11, 14, 0* of 15 | 7.4, 7.4, 3.3* | 6.3–6.4; 4.9–6.9 |
| `peak-flood-taken-core:3` | 0, 0, 0 of 15 | 6.2–6.5 | 15, 15, 2*; 10.2, 10.8, never | 2.43–2.92 | 6.0–6.4; 5.6–5.9 |
| `bursts:3` | all; 6.4, 6.8, 6.8 | 1.04–1.21 | all; 5.8, 5.5, 6.1 | 0.66–0.92 | 0.1–0.2 |
| `late-28mb:3` | all; 31, 30, 29 | 1.86–2.07 | all; 26, 22, 29 | 1.39–1.58 | 0.5–0.6 |
| `restarts:5` | all; 176, 3.2, 3.8 | 2.95–3.70 | all; 2.5, 4.5, 59 | 2.03–2.28 | 1.1–1.4 |
| `five-million-at-link:3` | | | 15*, 15*, 6* of 15; 117, 246, never | 4.7–5.7 | 7.4–7.9 |
| `round:4` | | | all; 9.0, 6.8, 5.0; rounds 6.9, 7.9, 4.5 | 2.74–3.25 | 1.8–2.1 |
| `quiet-round:4` | | | all; 3.2, 3.1, 3.5; rounds 3.2, 3.2, 5.2 | 1.72–1.91 | 0.3–0.4 |
| `round-hostile:3` | | | all, and 60 lies of 60; 15.4, 10.5, 10.0; rounds 14.6, 8.4, 9.0 | 4.53–5.14 | 2.2–2.3 |
| `round-pulses:3` | | | 847, 960, 960 of 960; never, 19.5, 17.4; rounds never, 143, 20 | 3.73–4.30 | 4.0–4.2 |
| `peak-flood:600`, once | | | **2,989 of 3,000**; 14.6 | 2.82 | 5.7 |

- No run had a violation, and those without a restart counted every packet.
- The ring and the sieve halve the node's cores at peak load, and hold the flood on about a third of 0.7.0's. They leave the latency at full and peak load as it was, and take 45 MiB more.
- No target for latency in a flood is met in every run, and none for cores. The kernel's cores barely fell. They include the IP path of every packet, which the prototype's batches shared.
- The ten-minute run lost 11 blocks, the first in its 96th second, with 1.25 million packets dropped at the socket. That is [bug 9801](bugs/9801-long-flood-loses-blocks.md).
- The senders reached 4.6 to 5.0 million packets a second on 23 cores, but 9 to 77% of them late. So that row shows nothing yet.
- The member's case did not start on that machine, with either build, and we did not see why. On a busy Xeon with AVX-512, an earlier build kept every block and all its duty, with a p99 of 5.2 ms on 5.4 cores. With senders that give no tickets it took 2.6 cores, so ticketed duplicates seem to be the cost.

## After the sieve's last fixes

One run each of a5291f66, on the busy Xeon VM with AVX-512. None was void, and every packet was counted.

| Case | Blocks | p99, ms | Cores, and the kernel's |
| --- | --- | --- | --- |
| `peak-flood:3` | all | 7.4 | 1.75 + 3.1 |
| `forgers:4` | all | 9.7 | 2.68 + 3.3 |
| `peak-flood-member:3`, with all its duty done | all | 7.4 | 3.18 + 4.2 |
| `round-pulses:3` | all | 7.0 | 1.94 + 1.7 |
| `round:4 --forgers` | all | 8.2 | 2.83 + 2.5 |
| `quiet-round:2 --forgers false-shapes`, with a `memory-limit` of 512MiB | all | 5.9 | 2.96 + 2.1 |
| `peak-flood:2`, with 256MiB | 2 of 10 | never | 2.00 + 3.0 |
| `lone:2 --attack flood --veth`, with four cores and `owners = 1` | 0 of 5 | never | 1.35 + 1.5 |

The last two no longer stop reading. They lose blocks while most of their cores are idle, and we did not trace why.
