# The figures of 0.5.0

Three series, each on a fresh idle 32-core Zen 3 VM (AVX2), with three rounds in which the builds took turns under one testnet. Times are in ms.
Series A (a117254, with the `stamps` feature) and B (a117254) ran beside 0.4.0 (2c5e254). Series C (7803e21) also ran beside 0.3.0 (8374647).
**Later commits were not timed**, among them 6569e4a, which changes `churn` and `unfinished-sets`. **No idle machine with AVX-512 was to be had.**
No floor was disturbed, but only `lone` and `dedicated` ran beside one. In C's third round the host held back 20 s of CPU, so that round shows little. Most cases ran for less than the 20 s that the targets name.
No run had a violation, and blocks were lost only in the search for the highest rate.

## Targets

| Case | Target | Measured | Verdict, and where the trials are |
| --- | --- | --- | --- |
| 500,000 forgeries | 50 ms, on 3 cores of 4 | p99 5–24, at most 32; 2.46–3.13 cores | met, but for the cores in one run of 12 |
| Four spinners; 4:4 sets; churn | 50 ms | p99 5.9–6.4; 11.5–12.5; 35–36 | met; churn is **worse than 0.4.0's** 7–12, before a change that gave 17–45 on a busy machine ([trials](churning-liar.md)) |
| Lone, over the floor | 2 | p50 1.9–2.4; p99 1.6–3.0 | missed: both held in 2 rounds of 6 ([reader](work-at-the-kth-packet.md), [commit](one-commit-path.md), [consumer](durable-to-consumer.md)) |
| Lone, over 0.4.0 | p99 0.5; p99.9 0.5; cores 0.68 | 0.70–0.77; 0.79–1.13; 0.91–0.94 | missed (the same) |
| Lone, over 0.3.0 | p99 0.5; cores 0.7 | 0.43–0.58; 0.87–0.90 | missed |
| Dedicated, over the spinning floor | 2 | p50 2.0–2.4; p99 2.0–2.7 | missed (the same) |
| Member, over 0.4.0 | p99 0.5; cores 0.68; leaving 0.5 | 0.76–0.78; 0.97–1.03; 0.49–0.60 | missed ([trials](member-cost.md)) |
| 32 times the stake | no dearer | 6.1–6.3 cores against 6.5 | met |
| 20 consumers | 5 times one's p99 | 2.9–3.2, about twice | met, by the testnet's case on eight cores |
| Highest rate on four cores | 1.5 million | 900,000 | missed ([trials](work-at-the-kth-packet.md)) |
| Light node | 0.3.0's cores | 0.08–0.09 against 0.11–0.12 | met |
| Beside Firedancer | 3, 18, 10; 2 with AVX2 | not run again | [a busy machine](firedancer-comparison.md) gave 2.6, 13, 6.5; 2.4 ([trials](kernels-near-their-limits.md)) |
| Four nodes, one off for 30 s | 10 s; peers 50 ms | 15–36 s; 62–3,998 | **missed**, and the peers did worse than in [0.4.0's runs](figures-of-0.4.0.md), on other VMs ([design](one-transfer.md)) |

## By stage

Series A, `bench/stages.py lone:6`. The floor's p99s were 758, 706 and 465 µs, and the node's 1,719, 1,458 and 1,344.

| µs: mean / slowest 1% | Floor | Node |
| --- | --- | --- |
| read | 15–23 / 21–263 | 124–138 / 309–396 |
| recovered | 30–31 / 31–32 | 85–95 / 131–174 |
| submitted | 32–53 / 107–430 | 146–199 / 652–1,295 |
| durable | 192–237 / 340–498 | 247–282 / 517–775 |
| handed to API | 0 / 2–7 | 13–16 / 28–90 |
| held | 45–72 / 70–97 | 89–103 / 129–263 |
| total | 315–412 / 593–1,084 | 704–825 / 1,845–2,891 |

## Catching up beside 0.4.0

`catch-up:62` ran later on 2c5e254 and 239461c in turn, on one idle machine, each with its own testnet. Every block came in all six runs.

| | 0.4.0 | 239461c |
| --- | --- | --- |
| Caught up after, s | 28, 26, 26 | 17, 24, 24 |
| The peers' delivery p99, ms | 13, 123, 197 | 147, 303, 172 |
| Live p99 at the returning node, s | 6.8, 5.9, 5.4 | 4.0, 11.5, 10.2 |
| Cores of the worst node | 4.3, 3.9, 3.6 | 2.6, 2.5, 2.6 |

The node catches up sooner on less CPU. Both tails look worse, though the ranges overlap. The peers' p99 until the log is nearly the same as until delivery, and their sync's is under 6 ms, so the delay comes before the commit is durable.

## Untried headroom

- The largest gap in the tail is the wait for the commit before, "submitted". Overlapping commits on a fast disk, and writing to the consumer during the next sync, would aim at it; [one-commit-path.md](one-commit-path.md) reasons about the second.
- The reader: looking up duplicates after the wake-up, and waking the ledger before recovery ends. No profile was made above 750,000 packets a second.
- The member: keeping helpers off the reader's and the ledger's cores.
- Catching up: the cause of the peers' delay was not traced. Their one disk is a suspect, since a sync took 8 to 24 ms at p99, and nothing slows a transfer when syncs grow. Separate disks and a higher `serve-rate` were not run.

## Every run

Each cell is p50, p99, p99.9 and cores.

| Series, case | Round 1 | 2 | 3 |
| --- | --- | --- | --- |
| A floor | 0.38 1.09 8.1 0.81 | 0.35 0.66 6.1 0.82 | 0.37 0.63 2.6 0.84 |
| A `lone:20`, 0.4.0 | 1.09 2.3 6.3 1.87 | 1.02 2.1 4.4 1.79 | 1.12 2.3 5.2 1.90 |
| A `lone:20` | 0.77 1.76 5.0 1.70 | 0.75 1.47 4.2 1.69 | 0.78 1.63 5.9 1.72 |
| A spinning floor | 0.29 0.63 3.9 1.51 | 0.35 0.76 6.8 1.41 | 0.28 0.65 2.6 1.53 |
| A `dedicated:20` | 0.69 1.70 6.1 1.88 | 0.69 1.50 4.4 1.81 | 0.67 1.38 4.5 1.79 |
| A `churn:15`, 0.4.0 | 1.15 8.4 14.6 1.52 | 1.15 7.2 14.1 1.54 | 1.15 12.0 17.4 1.60 |
| A `churn:15` | 0.96 35 39 1.56 | 0.86 36 39 1.50 | 0.83 35 39 1.47 |
| A `groups:6`, single | 1.9 7.8 16.9 2.66 | 1.8 8.4 17.9 2.51 | 1.6 6.5 15.9 2.47 |
| A pairs | 1.8 12.5 22 2.75 | 1.6 9.5 14.8 2.57 | 2.0 5.0 11.0 2.70 |
| A groups of 16 | 2.3 24 29 3.13 | 2.0 21 26 2.95 | 2.0 7.9 11.0 2.82 |
| A pairs at the tip | 1.5 9.5 14.6 2.46 | 1.6 10.0 18.4 2.58 | 2.0 5.6 12.8 2.72 |
| A `busy-cores:8` | 1.7 6.4 9.7 1.51 | 1.6 5.9 10.2 1.38 | 1.6 5.9 8.7 1.44 |
| A `small-sets:8` | 3.3 12.5 16.9 2.06 | 2.9 11.5 16.9 1.90 | 3.1 12.0 16.9 1.97 |
| A `consumers:8` | 1.1 3.1 8.4 3.07 | 1.2 2.9 5.4 3.22 | 1.1 3.2 6.5 3.23 |
| B `member:20`, 0.4.0; leaving p99 | 1.09 3.7 6.3 1.75; 9.2 | 1.12 3.6 5.6 1.80; 9.5 | 1.15 3.8 6.1 1.90; 10.0 |
| B `member:20` | 0.91 2.9 4.9 1.81; 5.5 | 0.85 2.8 5.2 1.75; 4.7 | 0.93 2.9 4.9 1.85; 5.2 |
| B `large-member:4`, 0.4.0 | 1.92 5.9 8.1 6.50; 6.0 | 1.95 6.7 9.2 6.46; 6.8 | 1.85 5.5 7.4 6.45; 6.9 |
| B `large-member:4` | 1.92 5.2 7.0 6.13; 6.5 | 2.0 5.4 6.9 6.20; 6.8 | 2.2 6.0 9.2 6.29; 6.9 |
| B highest rate, one search each | four cores, 900,000: 28 59 61 3.77 | two, 375,000: 1.53 5.8 9.7 1.83 | one: loses blocks at full load |
| C floor | 0.35 0.72 1.17 0.81 | 0.40 0.85 2.3 0.82 | 0.36 0.64 0.82 0.81 |
| C `lone:20`, 0.3.0 | 1.15 2.2 7.2 1.80 | 1.22 2.8 5.6 1.93 | 1.34 4.4 7.3 2.03 |
| C `lone:20` | 0.66 1.28 3.3 1.60 | 0.75 1.53 4.6 1.68 | 0.85 1.89 4.9 1.82 |
| C `light:5`, 0.3.0 | 0.94 1.95 1.95 0.12 | 1.02 1.73 1.73 0.11 | 1.22 4.6 4.6 0.12 |
| C `light:5` | 1.01 2.0 2.0 0.09 | 0.99 1.57 1.57 0.08 | 1.09 1.79 1.79 0.09 |
| C blocks of 7 on one core at full load: 0.4.0; now | 5; 6 | 7; 5 | 2; 5 |
| C blocks of 11 on two cores at 450,000: 0.4.0; now | 7; 11 | 9; 10 | 11; 11 |
| C `catch-up:62`, the worst node; time to catch up | 3.5 250 721 2.46; 30 s | 5.8 82 113 2.59; 15 s | 5.2 3,998 6,947 2.87; 36 s |
| C `busier-cores:5` | 1.9 8.4 12.5 1.28 | 2.2 9.5 14.6 1.37 | 2.8 10.0 12.3 1.54 |
| C `pauses:6` | 2.0 2.6 2.6 0.55 | 1.7 2.6 2.6 0.57 | 2.1 2.9 2.9 0.68 |
| C `backlog:8` | 0.6 2.8 5.2 1.70 | 0.6 2.2 4.5 1.66 | 0.8 2.9 5.2 1.84 |
| C `late-set:5` | 2.6 29 31 1.62 | 3.1 38 45 1.74 | 3.9 82 90 1.84 |
| C `parity-overlaps:7` | 0.9 3.5 6.4 1.67 | 0.9 3.5 5.2 1.71 | 1.2 7.8 10.8 1.83 |
| C `unfinished-sets:10` | 0.9 5.0 39 1.67 | 0.8 3.3 39 1.65 | 1.1 5.1 49 1.75 |
| C `wide-sets:7` | 2.4 7.2 10.8 1.94 | 2.5 6.9 9.2 1.93 | 3.2 9.7 13.1 2.20 |
| C `overlaps:7` | 0.9 1.8 4.7 1.78 | 0.8 2.5 4.5 1.64 | 1.0 2.5 4.9 1.81 |
| C `late-blocks:7` | 0.8 28 35 1.23 | 0.9 28 35 1.30 | 0.9 31 41 1.39 |
| C `shuffled-sets:6` | 1.2 4.2 6.8 2.16 | 1.4 5.4 10.2 2.22 | 2.0 32 36 2.47 |
| C `closing-sets:6` | 1.0 9.0 14.1 1.53 | 1.0 8.4 13.1 1.61 | 1.3 13.1 19.5 1.77 |
| C `multiplied-sets:6` | 0.9 2.8 4.4 1.69 | 0.9 2.8 5.4 1.76 | 0.9 3.6 6.9 1.83 |

All cases but `catch-up` had `--log-limit=2GiB`, and the members of B had `--node-cores 8 --consumer-cores 1`.
Peak memory under a liar's unfinished sets is higher than 0.4.0's published figures: 171–200 MiB against 142–146, and 247–279 against 163–174 in `late-blocks`.
