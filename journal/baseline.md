# The baseline

f274475 is the first commit that ran end to end. It ran on stock libraries: vector kernels were in the tree, but
`CpuPath` defaulted to `portable` and did not select them.

Its own testnet had one sending thread, which could not offer full load. So these runs use the testnet of 785e4c1
with `--program`, alternating with that commit's node, on a quiet 32-core EPYC (family 25, AVX2). All three runs are shown.

| Packets a second | Seconds | Blocks | Delivery p50, ms | p99, ms | Cores | Turned away | Lost at the socket |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 75,000 | 3 | all | 2.1, 2.3, 1.9 | 4.9, 5.2, 4.6 | 1.78, 1.86, 1.68 | 0 | 0 |
| 150,000 | 3 | all | 3.0, 4.2, 2.8 | 11.8, 23, 9.2 | 2.85, 3.13, 2.75 | 0 | 0 |
| 300,000 | 6 | 15, 12, 15 of 15 | 22, 25, 21 | 35, never, 27 | 4.33, 4.34, 4.29 | 113,563, 132,244, 95,498 | 44, 1,905, 0 |

It held half of full load. At full load it took 4.3 cores, kept up only by turning 5 to 7% of the packets away, and lost three
blocks in one run. No run had a violation.

785e4c1 took 2.03 to 2.16 cores over 60 s, with p99 2.8 to 3.2 ms and nothing turned away. The difference is all
the work in between, not the kernels alone.
