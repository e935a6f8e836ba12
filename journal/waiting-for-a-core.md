# What the slowest sets wait for

## The problem

After [the shards](shards.md), early ranges had lost 0.4 ms at p99, small bursts were slower than on 0.6.0, and one sync had not lowered the durable p99. None of that was traced.

## Method

Four commits hold the trials, from "Trial: scripts that trace the slowest sets, and time ways to write a commit" to "Trial: threads that give way, and threads with cores of their own". Their `bench/trial.py` does three things:

- It says what the reader and the ledger did while the slowest 1% of sets waited, and when in the run those came.
- From the kernel's `sched_waking` and `sched_switch`, it adds up who waited for a core behind whom.
- It lets variants take turns of 400 ms **within one run**, so that they meet the same noise. A first sitting with separate runs showed nothing, since the floor's own p99 went from 0.9 to 5 ms.

A *turn's figure* is the median over a variant's four to six turns of their p99, in ms. It leaves out the run's first 150 ms and rare stalls, so it is lower than a whole run's.
Variants that should not differ did so by up to a third. The machines are 32-core EPYC VMs with AVX2, and the node has eight cores.

## What we found

1. **Threads wait behind each other while cores idle.** At full load, on 1.7 of eight cores, the ledger waited for 9 to 18 ms in 2 s behind the pool, and single sets up to 4 ms for the ledger. In bursts it waited behind workers, and they behind it.
   All have the same short slice, which ends only at a tick, every 4 ms. These VMs' kernel is started with `sched_vcpu_pack=15`. We believe that this packs threads on few cores, and had no stock kernel to compare.
2. **The pool's long job was the [count by source](sources-and-groups.md).** Every 200 ms it checks up to 128 signatures without tables, and at first 1,024. It came at the same time as the shards, which we had blamed.
3. **A helper left as soon as the work was no longer late.** So at peak load it was always nearly late: a packet waited 1.2 ms on average to be read.
4. **The first burst met cold memory.** The workers' heaps grew by 400 calls of `mprotect` in 25 ms, and the sets took new pages. A commit of over 2 MiB took a new buffer, and the slowest took 6 to 10 ms to encode.
   In a run of 3 s, the p99 of small bursts is simply the worst burst.

## What each change gains by itself

| Change | Load | Turn's figure without | With |
| --- | --- | --- | --- |
| The count by source yields after four checks | Early | 1.14, and 3.8 over all its turns | 0.96, and 1.24 |
| Workers yield between the batches of a backlog | Small bursts, in two sittings | 8.2; 8.3 | 6.2; 5.8 |
| | Peak bursts | 15.3 | 7.2 |
| Helpers stay until the backlog is gone | Early at peak load | 2.8, on 3.84 cores | 2.3, on 3.61 |
| | Peak bursts; small bursts | 15.3; 8.2 | 9.8; 7.9 |
| Helpers join after 0.3 ms and each 75 µs, which is twice as soon | Early at peak load | 2.3, on 3.61 cores | 1.68, on **4.00** |
| | Peak load | 3.8, on 3.46 | 3.3, on **3.71** |
| | Early, where helpers also stayed | 1.04, on 1.84 | 0.93, on **1.95** |
| | Forged pairs, four cores | 3.5, on 3.07 | 3.1, on **3.22** |
| Packets are held for 0.2 ms, and not 0.5 | Early | 1.04, on 1.84 cores | 0.82, on 1.83 |
| The API's thread sends commits of over three sets | Peak bursts; small bursts | 15.3; 8.2 | 10.5; **8.6** |
| | Peak load | 3.2, on 3.89 cores | 3.3, on 3.71 |

Peak bursts ran on a disturbed host, and their 15.3 is probably a poor draw.

Warm memory can't take turns. These are the slowest set of the first small burst, in three runs, all with a write buffer of 4 MiB. That buffer was not timed apart.

| Taken at the start | ms | Verdict |
| --- | --- | --- |
| Nothing more | 14.5, 12.9, 13.5 | |
| 2 MiB of heap for each worker and the ledger | 9.3, 11.8, 13.4 | Kept, at 1 MiB |
| 8 MiB of pages | 9.7, 10.1, 11.6 | |
| Three times the buffers for unverified packets | 13.3, 15.8, 13.7 | No gain |
| All of those, with 32 MiB of pages | 7.4, 8.3, 12.1 | The pages are kept. The next four bursts also fell, from 11–16 to 8.4–9.9 |

So a quiet node holds about 40 MiB more. We had [refused that](delivery-tail.md) for the sake of light nodes. Those have one worker, and take none of it.

Beside spinning programs, a yield gives a whole slice away. With eight spinners on four cores, the p99 over all turns was 11.0 without yields, 21.3 with them, and 11.7 when a yield of over 2 ms stops them for a while.
The turn's figure still rose from 8.9 to 10.5 there. With four spinners it was 7.8 to 10.1 in every variant.

## Tried and removed

| Trial | Turn's figures | Verdict |
| --- | --- | --- |
| **A fixed core for each worker and the ledger** | Early 0.77 against 1.04. Small bursts 4.2 against 6.7. Durable ranges 1.76 against 1.78. Peak load unchanged | The largest gain that is left. But a program that [takes that core](a-taken-core.md) would stop the node, and several nodes would pick the same cores. It needs a watchdog. `dedicated-cores` pins the reader and the ledger |
| The API's thread yields too | Small bursts 6.7 against 5.8 | It falls behind |
| The ledger yields, and workers after every step | No difference | |
| Helpers that are never pinned | Small bursts 8.9 against 8.2 | |
| Helpers after 0.2 ms and each 25 µs | Early at peak load 1.63 against 1.68, for 0.5 cores more | |
| Batches of 128 | Early at peak load 1.49 against 1.68. Peak bursts 27 against 11, on a disturbed host | It would need runs at the highest rates |
| A commit and its witness in turn | Wrapped 1.69 against 1.43. Young 2.3 against 1.76 | We had guessed that AIO's completions wait for a kernel worker. That wait is small |
| Only the witness by AIO | 1.92; 1.91 | |
| Two commits in flight on a fast disk | 2.4; 3.4. Small bursts 9.1 against 8.2 | It loses for the third time. This disk has one queue |
| Steps of at most 512 KiB | Small bursts 10.1 against 8.2 | |
| Naps of 150 µs; shorter naps for a lock; no checks by the reader; early commits every 1 ms | Early 0.61 to 0.77, where a variant without effect had 0.67 | Noise |

## The disk alone

`bench/disk_trial.c` gave these medians in µs, on a somewhat disturbed host.

| Commit | New file: the floor's one write | With a witness | Reused file: one write | With a witness |
| --- | --- | --- | --- | --- |
| 36 KiB | 284 | 308 | 177 | 218 |
| 1 MiB | 482 | 531 | 370 | 452 |
| 36 KiB after a rest of 100 ms | 499 | 589 | 510 | 585 |

So [shards.md](shards.md) was wrong that the first sync after a rest takes 5 ms.

## Results

The commit "Cut the tail: helpers stay and come sooner, long work gives way, and memory is warm" ran in turn with 7a9fc0e3, by `bench/compare.py --flags='--start-in=2 --settle=0.7'`. Both had stamps built in and turned off.
**Only one round of each had a quiet host.** In the others it held back the CPU time that the first row gives. Cells are whole runs' p99 in ms.

| Case | Target | Before: quiet | Disturbed | After: quiet | Disturbed | Cores when quiet: before; after |
| --- | --- | --- | --- | --- | --- | --- |
| Held back, s | | 0.4 | 31, 44 | 0.7 | 11, 21 | |
| `early:4` | the floor: 0.5–0.8 | 1.09 | 1.28, 1.95 | 0.86 | 0.73, 5.9 | 1.61; 1.98 |
| `follow:4` | twice the floor | 2.8 | 3.8, 5.1 | 2.2 | 2.2, 3.3 | 1.70; 1.85 |
| `follow-wrapped:9` | twice the floor | not run | | 1.28 | 1.57, 2.1 | ; 1.75 |
| `small-bursts:3` | 3 | 14.1 | 12.3, 23 | 6.1 | 6.7, 16.1 | 0.55; 0.62 |
| `early-peak:2` | 2 | 3.1 | 4.0, 10.5 | 1.60 | 3.1, 38 | 3.37; 3.55 |
| `peak-bursts:3` | 10 | 16.9 | 45, lost a block | 11.5 | 60, 21 | 3.53; 3.55 |
| `peak-member:3` | 6 | 6.5 | 12.5, 16.1 | 5.4 | 16.1, 6.1 | 4.34; 4.56 |
| `peak-liars:4` | 10 | 13.6 | 25, 47 | 6.3 | 9.2, 8.4 | 3.74; 3.85 |
| `peak-flood-member:3` | 10 | | 56 | 8.4 | | |
| `8-cores:3` at 1.43 million | every block | | 3 blocks of 35 | 27 | | |
| `4-cores:3` at 900,000 | every block | | 2 of 22 | | 7.6 | |
| `busier-cores:4` | | | 15.1 | | 7.6 | |
| `churn:9` | 50 | **92** | | | **111** | |

The last five pairs met different hosts, so they show only that the new build holds those loads. `churn` misses its limit on both builds, which is not traced.
The price is 0.1 to 0.4 cores at full load, and 10 MiB under load.

| µs: mean / slowest 1% | Floor | `early:4` | Floor | `small-bursts:3` |
| --- | --- | --- | --- | --- |
| read | 15 / 19 | 118 / 354 | 21 / 27 | 728 / 1,002 |
| recovered | 31 / 35 | 73 / 155 | 31 / 31 | 501 / 1,112 |
| sequenced, or submitted | 34 / 129 | 71 / 215 | 50 / 335 | 892 / 1,983 |
| durable | 206 / 340 | | 245 / 473 | 921 / 2,263 |
| handed to the API | 0 / 1 | 9 / 25 | 0 / 7 | 417 / 289 |
| held | 48 / 67 | 91 / 139 | 53 / 89 | 163 / 263 |
| p50; p99 | 319; 505 | 345; 725 | 376; 699 | 3,451; 6,685 |

That build's table for `follow:4` was lost to the host: its p99 was 12.4, beside a floor of 2.4. These means are from the second trial, on a quiet host, before the changes to waking.

| Mean µs | read | recovered | submitted | durable | handed | held |
| --- | --- | --- | --- | --- | --- | --- |
| The floor | 17 | 31 | 57 | 242 | 1 | 68 |
| A wrapped log | 90 | 100 | 217 | 290 | 15 | 90 |
| A young log | 99 | 96 | 351 | 528 | 18 | 103 |

## What is left

| Row | The limit of this design | Why |
| --- | --- | --- |
| Early: 0.73–0.86 beside a floor of 0.51 | about 0.3 | The reader is busy 87% of the time, with copies and forgeries that the floor does not check. The slowest sets wait 0.35 ms for it. A second reader that never sleeps would cost over half a core |
| A wrapped log: 1.3–1.6 | about 1.0 | Writes take 157 µs, the flush 110 and sending 56, while a set comes every 308. So the ledger never rests, and an unlucky set waits for two whole steps, besides 0.3 ms to be read, recovered and held. Overlapping them lost |
| A young log: 2.2 | about 1.5 | The flush takes 314 µs, since it also writes the file's extents. Zeros would [double the wear](log-writes.md#without-zeros). After a run's first 150 ms, p99 is 1.8: three in four of the slowest sets come in the first 60 ms. Giving the first segment its room ahead was not tried |
| Small bursts: 6.1–6.7 | about 3.5 | A burst is 2 million packets a second, which takes the seven workers about 64 ms of CPU in 12. So all cores are busy, and nothing sleeps. A full batch takes 1 ms to read and file, two commits 1.8, and sending one 0.6. Fixed cores gave 4.2 |
| Peak bursts: 11.5 | the same | That rate lasts for 100 ms, and is at the node's limit on eight cores, so a stall is not made up until the burst ends. It needs cheaper packets |

## A mistake

The reader napped for up to 0.3 ms, which now counted as late. So at 1,000 packets a second each nap called helpers, and the node took 0.29 to 0.30 cores, from 0.10 to 0.17. With naps of at most 0.2 ms it takes 0.14 to 0.16.
Those are two runs each on a busy machine. All figures above are from before that change. At full load, 99 naps in 100 were shorter anyway.
