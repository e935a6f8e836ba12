# 941: a light member of a large cluster takes half as much CPU again as on 0.6.0

Status: open

Found by running 1,000 nodes on 32 cores, in turn with 0.6.0.

**Trigger.** `keelway testnet --nodes 1000 --seconds 20 --start-in 70 --dir /dev/shm`, and the same with `--program` and 0.6.0.

**How it shows.** A node takes 0.029 cores and 9.6 MiB of private memory, against 0.019 and 4.2. That fills the machine, and the worst node's delivery p99 is 2 to 8 s against 0.3. No block is lost.
[The journal](../records-and-observers-at-scale.md#light-nodes-missed) has each run.

**Script.** `light_member_costs_more.py` shows the cost with 12 nodes: 0.112 cores and 30.9 MiB resident, against 0.077 and 23.2. Its control had 0.086 cores on both sides.

## Where the CPU goes

The largest single cause in a small cluster is the [sample of sources](../sources-and-groups.md), which 0.6.0 lacks. The rest is spread thinly. The memory is not traced.

Both LTO builds ran side by side on the same four cores of a busy machine, once for each size. The figures are a node's mean over 8 s, from `/proc`, for 0.6.0 and then for faee98f1's code.
The 40 nodes had `--scale 0.05 --lies`, because a large cluster gets smaller blocks and fewer hostile packets. That gave 0.018 and 0.026 cores, much as with 1,000.

| Thread | 12 nodes: CPU, ms/s | Voluntary switches a second | 40 nodes: CPU, ms/s | Voluntary switches a second |
| --- | --- | --- | --- | --- |
| `kw-pool-0` | 1.4, 17.5 | 13, 22 | 0.5, 3.7 | 8, 16 |
| `kw-api` | 16.6, 21.7 | 110, 136 | 8.0, 10.7 | 60, 85 |
| `kw-worker-0` | 49.9, 58.8 | 390, 381 | 5.2, 6.4 | 69, 63 |
| `kw-relay-0` | 4.7, 6.2 | 26, 26 | 1.9, 2.5 | 12, 15 |
| `kw-ledger` | 10.7, 12.2 | 60, 67 | 2.2, 2.6 | 15, 19 |

- **The pool has 40 to 49% of the increase.** In `perf`, 56 to 71% of its samples are ed25519-dalek's, and 0.6.0's pool has none. `sources::keep_counting` checks up to 640 packets a second again, four at a time and without tables. Under a light load that is half or all of them.
- **`kw-api` has 15 to 33%.** It wakes 25 more times a second at both sizes, which suggests timers. No function stands out. With 40 nodes, TLS, signatures and `keelway_peers` make 15% of its further samples, so the exchange of records, the first suspect, costs little at that size.
- **The worker has 15 to 27%,** with no more wake-ups. No function stands out there either.
- **Private memory** grew from 6.3 to 7.9 MiB with 12 nodes, and from 3.6 to 4.7 with 40. So most of the 5.4 MiB with 1,000 probably grows with the number of members.

Costs that grow with the members hardly show here. In one profile of 1,000 nodes, taken while records still spread, 40% of the increase was on the thread for peers, 26% on the one for the disk, and 25% on the worker.

## Tried: tables for the sample

The commit "Trial: signature tables for the sample of sources" gives that verifier 512 KiB. Both builds had the dev profile, and ran side by side.

| | Without | With |
| --- | --- | --- |
| The pool with 12 nodes, ms/s | 15.6, 17.8, 16.9 | 8.4, 9.3, 8.9 |
| The pool with 40 nodes, ms/s | 4.4 | 3.2 |
| Private memory with 12 nodes, MiB | 8.4 to 8.5 | 9.0 to 9.1 |

It removes only a sixth to a quarter of the further CPU, and adds to the memory, so it was removed.

## Proposed, and not tried

1. Check each signature once in a round of the sample. A set's fragments share one, but `authenticate` shares a check only within a call, and each call gets four packets. That needs no tables.
2. Count the wake-ups of `kw-api` by task, and let those that poll wait for a change. The sample alone can make ten a second: its timer, and the pool's answer.
3. Take a heap profile of one member among 1,000.

## With a cheaper sample

The sample now skips each packet whose signature has opened no set, and checks the rest with the workers' tables, once for each set. These are 12 nodes for 10 s, beside 0.6.0 on the same cores, one run each:

| | 0.6.0 | This build |
| --- | --- | --- |
| With the tables alone: cores; the pool's samples | 0.077; 264 | 0.085; 1,405 |
| Also skipping: cores; the pool's samples | 0.082; 270 | 0.084; 784 |
| Resident MiB | 21.6 | 43.0 |

0.6.0 was built with less optimization. A like build with the tables alone took 0.089 cores, so 2 to 8% more CPU is left, in `kw-api`, the relay and the pool. 1,000 nodes were not run.
**The memory has doubled,** so the script still fails. A small member's two rings of 6 MiB are resident; the rest is not traced.

A fifth of the worker's time, on both versions, goes on lone checks of forgeries without tables. Tables of 6 KiB for the whole window would save that for 1 MB. That was not tried.
