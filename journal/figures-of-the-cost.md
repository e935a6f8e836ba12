# The figures after the work on cost

These are 0.7.0 (4343e1fd) and 16d764b8, three runs each and in turn, on an idle VM with 32 AMD EPYC cores and AVX2. One build of the testnet drove both. No run was void or left out.

```sh
bench/node.py --program FILE --flags='--start-in=2 --settle=0.6 --node-arg=--log-limit=2GiB' lone:3 early:3 ...
```

| Case | 0.7.0: p99, ms | Cores | 16d764b8: p99 | p99.9 | Cores | Kernel's cores | Bytes written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `lone:3` | 2.1, 2.0, 2.6 | 1.75–1.92 | 2.0, 1.7, 2.2 | 4.6, 3.7, 3.8 | 1.34–1.36 | 0.50–0.62 | 1.19 |
| `early:3` | 0.8, 0.7, 0.9 | 1.66–1.93 | 0.9, 0.8, 0.9 | 1.9, 1.1, 1.1 | 1.21–1.24 | 0.45–0.57 | 1.08 |
| `bursts:3` | 7.6, 5.8, 5.8 | 0.85–1.16 | 4.0, 3.6, 4.0 | 4.2, 3.7, 4.2 | 0.56–0.59 | 0.14 | 1.14 |
| `late-28mb:3` | 22, 31, 28 | 1.77–1.89 | 26, 37, 28 | 28, 39, 30 | 1.28–1.30 | 0.50–0.53 | 1.19 |
| `restarts:5` | 48, 160, 172 | 2.96–2.99 | 2.8, 2.4, 2.3 | 6.1, 7.3, 4.7 | 1.81–1.86 | 1.05–1.13 | 1.11 |
| `peak:3` | 3.5, 3.3, 2.9 | 3.23–3.40 | 3.3, 3.1, 3.1 | 8.4, 5.5, 5.0 | 1.69–1.76 | 1.89–2.02 | 1.10 |
| `peak-flood:3` | a block lost, 76, 70 | 7.18–7.27 | 5.6, 3.3, 4.0 | 12.5, 5.1, 9.2 | 2.18–2.38 | 5.18–6.00 | 1.10 |
| `forgers:4` | | | 22, 7.6, 11.3 | 43, 9.5, 15.1 | 3.04–3.26 | 5.16–5.80 | 1.10 |
| `huge-blocks:5` | | | 9.5, 7.9, 7.4 | 13.3, 13.8, 9.2 | 2.66–2.81 | 2.47–2.62 | 1.22 |
| `round:4` | | | 2.9, 2.9, 2.6 | 5.5, 5.4, 4.6 | 1.66–1.79 | 1.67–1.76 | 1.11 |
| `quiet-round:4` | | | 2.0, 2.0, 1.9 | 2.4, 2.8, 2.4 | 0.91–1.07 | 0.30–0.34 | 1.31 |
| `round-hostile:3` | | | 3.6, 3.5, 4.6 | 5.2, 6.1, 6.7 | 2.35–2.47 | 1.96–2.02 | 2.15 |
| `round-pulses:3` | | | 4.5, 6.3, 5.1 | 6.1, 9.0, 6.9 | 2.11–2.20 | 3.55–3.76 | 1.11 |

The new build gave every honest block, and reported every lie. Its rounds had a p99 of 2.4 to 2.6 ms at round load, and of at most 5.5 beside hostile seats or pulses.

**What got worse, or no better.** A late set's 28 MB comes no sooner than on 0.7.0, and peak load's p99 is the same. Full load writes 1.19 bytes for each where 0.7.0 wrote 1.13, while the log is young. A node holds about 45 MiB more, for the ring.

## Between the ring and this work

[The ring's figures](figures-of-the-ring.md) end at 610a68fa. These are of f078e601, after its last fixes, by the same method. It gave every block.

| Case | p99, ms | Cores | Kernel's cores |
| --- | --- | --- | --- |
| Full load; with early ranges | 2.0–2.2; 0.8–1.2 | 1.35–1.5 | |
| Peak load | 3.1–3.2 | 1.8–1.9 | 2.0–2.2 |
| The peak flood, in which 0.7.0 then gave 4 or 5 blocks of 15 | 5.9–7.4 | 2.5 | 5.5–5.9 |
| Ten minutes of it, once: all 3,000 blocks | 2.9 | | |
| Forgers who adapt | 6.4–17.9 | 3.2–3.5 | 5.7–6.0 |
| Round load; in pulses | 4.7–9.2; 10–16 | 2.8–3.0 | |
