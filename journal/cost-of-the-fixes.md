# What the fixes of 0.7.0 cost in time

Several fixes touch the packet or commit path: those of bugs 2001 to 2003, 2005, 2201, 2701, 3112, 3116 and 3604. We timed them together, as e16af66f against 3ba1d5ce, and not one by one.

The builds ran in turn, three times, on an idle VM with 32 AMD EPYC cores:

```sh
bench/compare.py --rounds 1 --floor-seconds 0 --flags='--start-in=2 --settle=0.7' \
    follow:4 early:4 data-only:4 peak:3 peak-liars:4
```

| Case | p99 before, ms | After | Cores before | After |
| --- | --- | --- | --- | --- |
| `follow` | 2.4, 2.2, 2.3 | 2.8, 2.4, 2.5 | 1.94, 1.82, 1.93 | 1.96, 1.82, 2.00 |
| `early` | 0.83, 0.83, 0.90 | 0.85, 0.86, 0.88 | 1.90, 1.77, 1.96 | 1.93, 1.83, 1.94 |
| `data-only` | 2.5, 2.4, 2.5 | 2.7, 2.2, 2.9 | 1.93, 1.91, 1.92 | 1.92, 1.84, 2.06 |
| `peak` | 3.6, 3.8, 3.4 | 3.3, 3.6, 3.5 | 4.00, 3.57, 3.87 | 3.67, 3.74, 3.83 |
| `peak-liars` | 10.2, 7.8, 9.2 | 9.0, 7.8, 10.2 | 4.17, 4.08, 4.05 | 4.11, 4.05, 4.41 |

Every honest block came in every run, and memory was within 3 MiB. Only `follow` was slower in all three pairs, by 0.2 to 0.4 ms. We did not trace that to one fix.

## The later fixes

Those of bugs 3118, 4001 to 4003, 4401, 4402, 4801 and 4802 were timed together in the same way, as f0e872fd against ddc2850c.

| Case | p99 before, ms | After | Cores before | After |
| --- | --- | --- | --- | --- |
| `follow` | 2.2, 2.4, 2.2 | 2.3, 2.4, 2.4 | 1.82, 1.93, 1.85 | 1.89, 1.91, 1.92 |
| `early` | 0.81, 0.83, 0.72 | 0.73, 0.73, 0.75 | 1.84, 1.82, 1.72 | 1.77, 1.75, 1.77 |
| `data-only` | 2.3, 2.8, 2.2 | 2.5, 2.4, 2.1 | 1.89, 1.93, 1.84 | 1.73, 1.95, 1.84 |
| `peak` | 3.3, 3.7, 3.4 | 3.3, 3.3, 3.1 | 3.84, 3.95, 3.97 | 3.72, 3.50, 3.70 |
| `peak-liars` | 7.7, 8.4, 8.4 | 10.5, 8.7, 9.0 | 4.04, 4.14, 4.09 | 4.09, 3.88, 4.24 |

Every honest block came. `peak-liars` was slower in all three pairs, by 0.3 to 2.8 ms, and one run of `early` had a p99.9 of 4.5 ms against 1.05. These are lone nodes, so the relay's changes were not exercised.

## At 88c56772

This has held packets (bugs 3803, 4122 and 4125), the look for split blocks in each commit (4613), relay marks (4605) and the packing of fragments (4402). They were timed together, on lone nodes, in three pairs against 5ace9086. Every block came.

| p99, ms | Before | After |
| --- | --- | --- |
| `follow:4` | 9.0, 7.8, 10.2 | 2.5, 2.3, 2.5 |
| `early:4` | 9.0, 6.5, 7.2 | 1.1, 2.9, 2.9 |
| `data-only:4` | 19.5, 2.4, 3.3 | 2.4, 3.8, 3.1 |
| `peak:3` | 9.7, 10.8, 10.2 | 9.5, 19.5, 3.4 |
| `peak-liars:4` | 58, 135, 61 | 9.7, 55, 14.6 |
| `churn:9` | 131, 63, 193 | 18.9, 29, 15.4 |

**These show no gain.** The machine's host held back 42 to 62 s of CPU time from each run before, and 7 to 27 s from those after. A run used 240 to 241 s of CPU before, and 235 to 238 after, so they show no large cost either.

## At ab790a12

This adds the fixes of bugs 5113, 5115, 5411, 6201 and 6202. It was timed in three pairs against 5ace9086 too, on a quiet host. Every block came.

| Case | p99 before, ms | After | Cores before | After |
| --- | --- | --- | --- | --- |
| `follow:4` | 1.9, 2.2, 2.0 | 2.0, 2.0, 2.3 | 1.79, 1.90, 1.87 | 1.81, 1.87, 1.99 |
| `early:4` | 0.72, 0.80, 0.90 | 0.81, 0.70, 0.81 | 1.75, 1.83, 1.94 | 1.91, 1.72, 1.83 |
| `peak:3` | 3.1, 3.1, 3.6 | 3.3, 3.3, 3.4 | 3.70, 3.67, 3.85 | 3.96, 3.56, 4.05 |
| `follow:4`, with `forward-to` on loopback | 2.2, 2.6, 2.6 | 2.7, 2.4, 2.4 | 2.23, 2.27, 2.51 | 2.23, 2.28, 2.38 |

No case was slower in all three pairs. No run had a backlog to forward.
