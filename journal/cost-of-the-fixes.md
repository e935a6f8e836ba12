# What the fixes since 0.5.0 cost

Three runs of each, in turn, on an idle 32-core machine: 0.5.0 against 66aa78d. Each figure is one run's. Every block came in every run.

| Case of `bench/node.py` | p50 in ms, 0.5.0 | Now | p99 in ms, 0.5.0 | Now | Cores, before and after |
| --- | --- | --- | --- | --- | --- |
| `lone:8` | 0.9, 0.7, 0.8 | 1.3, 1.2, 1.2 | 1.8, 1.4, 1.5 | 2.6, 2.6, 2.3 | 1.68 to 1.81; 1.62 to 1.72 |
| `member:8` | 0.9, 0.8, 0.8 | 1.1, 1.1, 1.2 | 2.6, 2.3, 2.6 | 2.8, 2.9, 3.3 | 1.73 to 1.93; 1.83 to 1.91 |
| `churn:11` | 0.9, 0.8, 0.8 | 1.5, 1.3, 1.5 | 13.6, 11.0, 12.0 | 15.4, 13.3, 14.8 | 1.45 to 1.50; 1.51 to 1.70 |
| `groups:5` | 1.7, 1.5, 1.9 | 2.4, 2.2, 2.5 | 7.9, 14.1, 11.5 | 12.5, 6.8, 12.8 | 2.48 to 2.70; 2.63 to 2.74 |

The 0.4 ms at the median is about one sync of this disk, and so probably the receipt of bug 13. We did not time each fix alone. Beside the churning liar, the node peaks at 230 MiB of 256, against 210.
[Putting packets aside](putting-packets-aside.md#what-it-costs) has the figures of the first fixes.

## At 38d7eb0

The same method. Every block came in every run.

| Case | p99 in ms, 0.5.0 | 38d7eb0 |
| --- | --- | --- |
| `lone:8` | 1.9, 1.6, 1.7 | 2.2, 2.4, 2.2 |
| `member:8` | 2.4, 2.6, 2.6 | 2.7, 3.4, 2.9 |
| `churn:11` | 16.9, 12.5, 10.8 | 15.4, 16.9, 16.9 |
| `groups:5` | 13.6, 15.6, 9.2 | 8.7, 8.7, 11.8 |

## At b532365

The same method. Every block came in every run.

| Case | p99 in ms, 0.5.0 | b532365 |
| --- | --- | --- |
| `lone:8` | 1.3, 1.8, 1.6 | 2.3, 2.7, 2.2 |
| `member:8` | 2.3, 2.6, 3.1 | 2.9, 2.7, 3.3 |
| `churn:11` | 17.4, 11.3, 13.1 | 17.4, 14.8, 18.9 |
| `groups:5` | 14.6, 7.2, 18.4 | 15.6, 26, 48 |

The last row looked like a regression, though the host kept the 48 ms run's cores waiting for 3 s. So we ran `groups:5` alone, five times in turn: 50, 14.3, 11.8, 11.0 and 17.9 ms at 38d7eb0, against 14.1, 20.0, 14.6, 15.1 and 25 at b532365. The cores used were the same, 2.8 to 3.4 against 2.7 to 3.1. The medians are 14.3 and 15.1, which these runs can't tell apart.

## At b74d875

The same method, with longer runs of the first two cases. Every block came in every run.

| Case | p50 in ms, 0.5.0 | b74d875 | p99 in ms, 0.5.0 | b74d875 | Cores, before and after |
| --- | --- | --- | --- | --- | --- |
| `lone:20` | 0.8, 0.8, 0.8 | 1.2, 1.4, 1.2 | 1.7, 1.6, 1.8 | 2.2, 2.8, 2.2 | 1.72 to 1.76; 1.69 to 1.85 |
| `member:20` | 0.8, 0.9, 0.9 | 1.2, 1.4, 1.1 | 2.6, 2.8, 2.9 | 3.1, 3.8, 3.1 | 1.86 to 1.89; 1.88 to 2.12 |
| `churn:11` | 0.8, 0.9, 0.9 | 1.5, 1.8, 1.5 | 13.8, 12.5, 11.8 | 15.6, **56**, 17.4 | 1.53 to 1.60; 1.64 to 1.87 |
| `groups:5` | 2.0, 2.9, 2.1 | 2.0, 3.2, 2.3 | 9.5, 12.0, 16.9 | 21, 16.9, 9.0 | 2.70 to 3.22; 2.52 to 3.03 |

One run of `churn:11` missed the 50 ms. All four cases took a tenth more CPU in that run, and the host kept its cores waiting for 0.6 s, against 0.2 to 0.4 in the others. That suggests a slower host, but we have not traced it.
