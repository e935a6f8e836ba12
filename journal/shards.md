# Dividing the owner's lock

This follows [peak-load.md](peak-load.md), which left the node at about 1.1 million packets a second however many cores it had, and blamed the lock.
Runs are on a quiet 32-core EPYC VM with AVX2, with the log on its disk. **Each figure is one run of 3 s on a fresh node.** *The mix* is full load's, sent faster. Times are p99s in ms.

## What a probe showed

A throwaway guard timed every turn at the locks, by its caller, and printed the sockets' wait four times a second.

| Load, before | The owner's lock was held for | The workers' use of a core, in % |
| --- | --- | --- |
| Full load; peak load; peak load in bursts | 6%; 11%; 15% | |
| The mix at 1.43 million, eight cores | 41 to 56% | 88, 87, 88, 59, 45, 32, with the sockets 80 ms behind |
| The mix at 2.0 million, 12 workers | 65 to 74% | five at 70, the others at 17 to 39 |
| 4:4 sets at 928,000 | 73% | 82 to 93 |

**We were wrong about the first limit.** Idle workers were not napping for the lock. One that found all four steered sockets claimed took them for empty, noted that the work was caught up, and sent the helpers to sleep.
That was also why steering had made bursts worse. The lock was the limit for small sets and for 12 workers.

## The design

[Architecture](../docs/internals/architecture.md#workers-and-the-owner) describes it. It is simpler than the seven steps that were planned:

- **A gate for each batch, and no atomic copies of the owner's state.** That is one more turn at the owner, and the same path whether or not the node is short of anything.
- **The hash has no key, and steering does not follow it.** A forger can always aim at one set, and then gets the single lock that he had before. A key would make the simulator's runs differ.
- **The relay's marks stay with the owner.** A shard lists what it offers, in order.
- **Lists lie in the shard, and not with the worker.** Otherwise one worker's report of a rival could pass another's verdict on the kept version.
- **Only the owner adds a slot to a shard,** so shards need not know which slots are closed.

We did not build whole owners side by side, each with a part of the memory and of each pace. A prototype of that took 1.7 to 2.1 cores at full load against 1.5.

## What each change gains

Each row compares builds that differ only in that change.

| Change | Load | Without | With |
| --- | --- | --- | --- |
| Shards | The mix at 1.43 million, six workers: cores that wait for the owner or a shard; packets lost at the sockets | 0.4 to 1.1; 1.2 million | 0.2 to 0.3; 0.3 million |
| | At 1.73 million, 12 workers: the same | 1.4 to 3.9; 0.9 million | 0.6 to 1.7; 0.4 million |
| | Peak load; bursts | 7.7; 39 | 5.9; 31 |
| A claimed socket's backlog counts | Bursts: p50; p99 | 15 and 17; 48 and 45 | 7.3 and 7.0; 23 and 43 |
| | The mix at 1.43 million: packets lost at the sockets | 1.8 million | 0.3 million |
| A seventh worker on eight cores | The same | 0.3 million | none |
| Helpers join every 0.15 ms, and not 0.6 | Bursts: p50 | 9.0 and 9.7 | 7.3 and 7.0 |
| | Peak load | 8.1 and 4.7 | 4.9 and 4.9 |
| A check that opens a set is paid back in full | 4:4 sets at 928,000, eight workers: blocks of 24 | 6 | 17 |
| Sockets count as nearly full 60 ms before they overflow | The mix at 976,000, four cores: blocks of 24 | 12 and 24 | 24 and 24 |
| | At 1.43 million, eight cores | 201 and 72 | 279 and 139 |
| Seven helpers check forgeries, and not two | Peak load and 700,000 hostile packets: p99; cores | 23; 5.8 | 12; 7.7 |

- In a flood, the check of a small set costs eight times the usual price, and only the usual one was paid back. So honest small sets drained the savings, queued, overflowed and were put aside.
- The 60 ms show no clear gain. They stay because at 1.4 million the sockets hold 58 ms, so the old rule could not fire before they overflowed.
- On four cores, checks by every helper took the p99 beside forged pairs from 6.7 to 9.0. So three cores are left free of them, and five helpers are the most.
- With six workers on three cores, quick helpers took time from the ledger: the p50 beside forged pairs rose from 2.6–3.3 to 3.2–5.9. So only those that have a core join quickly.

## Tried and removed

The commit "Try eight sockets, pages that are kept, and overlapping large commits" has the first three.

| Trial | Result |
| --- | --- |
| Eight steered sockets | At 1.65 million with 12 workers, 63 ms and 7.9 cores against 623 and 10.1. But full load went from 1.9 to 2.8 ms, and peak load from 4.4 to 5.5 with 0.4 cores more. Those loads matter more |
| 40 MiB of pages taken at the start, and kept | 127 and 287 ms at 1.43 million, against 279 and 139. It costs 13 MiB at full load |
| Commits over 512 KiB overlap, two or four at a time | Bursts: 23, 43, 56 and 23 against 35 and 28. At 1.43 million, two gave 279 and 139, four gave 66 and 72, and none gave 176 and lost blocks. Syncs grew by half or more. Four deserve longer runs |
| A worker joins a claimed socket whenever its batch is under half full | 786 ms at 1.43 million, and 205 against 623 at 1.65 million |
| Lateness counts from a batch's first packet | Bursts took 63 against 41 |
| An eighth worker on eight cores | It starved the ledger: 537 ms until a set was logged, against 50 |

## What it costs elsewhere

Three rounds in turn, or two for the liars. Helpers without a core still joined quickly in these.

| Load | Before | After |
| --- | --- | --- |
| Full load | 2.2; 2.0; 2.8, on 1.67 to 1.72 cores | 2.2; 2.0; 2.6, on 1.58 to 1.71 |
| Beside eight spinners, four cores | 13.3; 10.8; 13.6 | 9.2; 7.7; 7.7 |
| On two cores | 4.4; 3.6; 4.6 | 5.2; 4.7; 3.3 |
| 60% of it on one core | 17.9; 5.2; 5.2 | 3.6; 3.5; 4.7 |
| Beside forged pairs, four cores | 16.9; 9.7; 9.7, on 2.6 cores | 11.5; 8.7; 8.7, on **3.1** |
| Beside a liar who churns sets | 14.3; 10.5 | 11.5; 11.0 |
| Beside shuffled sets | 5.9; 5.2 | **8.4; 5.9** |

Bug 244's script with eight spinners failed in two runs, on a machine at a load of 100 to 400. So did the build before the shards, twice. It still needs a quiet run.

The simulator passed 2,000 seeds. Of 52 attacks of the search, two pass their bounds, by exactly as much as before: `12.29` and `21.30`. Its model of costs was not measured anew.

## Is the limit the sender, the disk or the node?

| Load | Delivery | With early ranges, which skip the disk | So |
| --- | --- | --- | --- |
| Bursts | 17 to 35 | 7.4 | The workers keep up. The wait is in the ledger, which sequences, writes and syncs in turn |
| 60 MB blocks | 7.7 to 18 | 5.4 | The same |
| Small bursts | 10 to 14 | 10.2, and 6.4 with the log in memory | Both: the first sync after a rest takes 5 ms, and sleeping helpers meet 2 million packets a second |
| The mix at 1.9 million | loses blocks | | Sets wait seconds for the ledger at 620 MB/s, and from 1.65 million the senders are 100 ms late or more |

## What is left

These runs had the changes behind switches, and seven or eight workers on eight cores. [Performance](../docs/performance.md) has the figures of the finished build.

| Load | Target | Runs | The limit |
| --- | --- | --- | --- |
| The mix on four cores | 900,000 | every block at 976,000, twice | |
| On eight | 1.4 million | every block at 1.43 million in two runs of three, with a p99 of 52 and 176 | CPU, with nothing to spare. The roofline of [peak-load.md](peak-load.md) comes to 7.4 cores if every forgery is checked. The node turns most of those away, and takes 6.5 |
| On 16 | 2 million | every block at 1.65 million, once, with a p99 of 623. Twelve cores lost blocks at 1.88 | The ledger would need 670 MB/s in synced commits, one at a time, and the four sockets take over half of their readers' time. The senders can't keep up either |
| 4:4 sets | 900,000 within 25 ms | 785,000 within 22 and 28. At 928,000, every block in two runs of three, but 2 s late | CPU: about 49 µs a set, where the kernel, the signature and the hashes need about 30 |
| Peak load | 5 ms | 4.4 to 4.9 | |
| With loops | 10 ms | 4.6, once | |
| With 60 MB blocks; in bursts | 10 ms | 7.7 to 18; 17 to 35 | The ledger, as above |
| With liars | 10 ms | 12 to 15, from 47 | Their first sets take 70 MB of fresh pages, and some turns at a lock then last over 50 µs |
| Small bursts | 3 ms | 10 to 14 | The disk's first sync alone is over the target |
| Full load | 1.2 cores | 1.6 to 1.7 | Unchanged. The stages' best times add up to 0.96. Forgeries take 0.3 cores on AVX2, and switching tasks and kicking the disk 0.24 |

`bench core` was not worked on or timed again.

### A lone node under a flood

At peak load, eight cores kept every block beside 750,000 hostile packets a second, with a p99 of 12 to 15 ms. No rate between that and the peak flood's 1.4 million was tried.
Under the peak flood they kept 0 and 5 blocks of 15. They read about 1.9 million packets a second then, where the node before had read 1.2.

Garbage, repeats of held positions and packets of finished sets were already settled by their headers. A forgery is still copied into the queue, and with its look-ups that costs about as much as reading it.
We did not skip that copy while the queue is full. A forgery looks just like the first packet of a new honest slot, and a block without parity can't spare that packet.
