# The sieve

## The problem

A lone node on eight cores lost nearly every block in the peak flood (bug [8101](bugs/8101-peak-flood-loses-blocks.md)). Reading sockets took half of its CPU, which [the ring](ring.md) ends.
Most of the rest was bookkeeping. Each forgery was bundled, asked the owner for a gate, was looked up in its shard twice, and was copied into the queue of unverified packets. Five helpers then spent all spare time on checks that could never keep up.

[The architecture](../docs/internals/architecture.md#the-unverified-queue) describes what replaced that queue and [the forecast](work-at-the-kth-packet.md).

## One sieve, and no lanes

A prototype had a sieve for each thread, with the kernel steering each signature to one. It needed no lock. But a thread that lost its core held up all that it had parked, a forger could aim at one thread, and the number of threads was fixed.

So all workers share one sieve. Headers are read outside its lock, and the lock only covers adding them to the index. Any thread can then take over, and the kernel needs no steering.
The lanes were not built again for comparison. The price of sharing showed in the profile instead, as step 2 below.

`Worker::step` kept its signature, and copies what it parks unless it is given the run that holds the packets. So every test, both simulators and the fuzz targets ran the sieve from its first commit. Of 278 pipeline tests, two had to change.

## What each step gained

`bench/node.py`, a lone node on eight cores, 2.42 million packets a second over a veth, and the log on disk. Each cell is **one run** of 2 to 4 s: blocks; p99 in ms; the node's cores.
The EPYC has only AVX2, and was otherwise idle. The Xeon has AVX-512, and compilers kept its other cores busy, so its p99 says little.

| Step | Xeon: peak flood | EPYC: peak flood | EPYC: early copies | EPYC: false trees |
| --- | --- | --- | --- | --- |
| Before | 3/15; 5.8 | | | |
| 1. The sieve, on sockets | 0/15; 5.6 | | | |
| 2. With the ring, and finished sets dropped in the kernel | 15/15; 9.5; 3.0 | **8/10 and 2/10**; 6.5 | 0/10; 6.8 | 3/10; 6.9 |
| 3. A fixed table of groups, samples, and the ring first | | 10/10; 5.6 and 7.7; 2.8 and 2.6 | 10/10; 53 and 44; 5.8 and 6.3 | 10/10; 40; 5.2 |
| 4. A group's newest 64 packets go first | | 10/10; 6.9; 2.5 | 10/10; 15; 4.4 | 10/10; 12; 3.6 |

**Step 1 gained nothing by itself.** It was worse at peak load too, with 3.0 cores against 2.7, since it copied each honest packet once more. Half of the profile was the kernel's reading.

**Step 2 collapsed on slower cores**, for three reasons:

- Once the ring had overflowed, the reader took the oldest packets first, which were in the sockets. So the ring stayed full, every packet came by socket, and the node never caught up. In a flood it now reads the ring first.
  After a pause it still takes the oldest, or time would jump in the savings and the backlog's lone packets would be turned away.
- Groups were in two hash maps, whose cache lines moved between cores while the lock was held. Spinning for locks took 10 to 14%. They are now in a fixed table that a worker loads before it takes the lock, and spinning takes 3% in the peak flood.
- Altered copies of an honest signature were all hashed, at about 1 µs each with SHA-NI.

The three changes of step 3 were measured only together. Bug 9742, which stopped the reading of sockets while the sieve held their cells, was also a part of these collapses, and was found later.

## Samples

Nothing in a header tells an altered copy from the real fragment. But two packets with one root are enough to find the real set, so a quarter of each group is enough. The sample goes by position, from a secret start.
A random quarter was rejected by arithmetic: a set with 57 of its positions would show under four of them once in 20,000 sets, which is a block every 6 s at full load. Every fourth position always gives it about 14.

**Wrong guess:** that the skipped packets could all wait, since later copies would finish the set. With a backlog, all of a set's packets are sampled before it opens. The set then needed the skipped ones, which were hashed with all the early forgeries, and that made the backlog.
Step 4 takes the newest 64 at once, and leaves the older ones for 1.8 ms.

The price: while the node samples, a set of 2:2 whose signature has been copied shows one position, and is not checked.

## Packets aside

When the sieve overflowed, the packets of a slot whose leader was sending were put aside until 256 of them had failed. A node in a flood never got to check those, so forgeries at a live slot filled the pool at 1.7 GB/s, to 809 MiB of its 1 GiB.
Eight of a slot's overflowing packets are now checked at once, and the rest are turned away if all eight fail. The same flood then left the node at 151 MiB.

With 16 seats, hundreds of slots count as sending, and a flood brings each a stray packet. Checking those slot by slot took the owner's lock three times for each. In a flood, a slot with under eight overflowing packets now gets no check.
That took `round-pulses` from 939 to all 960 blocks, and hostile seats in the peak flood from 403 to 672 of 720, in one run each.

## A pause

A model that paused a node found that the backlog lost honest packets (bug 9940). The savings earned by the packets' own times and hold only 65 ms, so one batch that was read out of order threw away the rest.
A backlog's longest wait now earns checks of its own. One run in four still lost a batch, since the sieve asked twice whether the port needed its cells, and other threads changed the answer between. With both fixed, 21 of 21 runs were clean.

## Threads

The forecast woke the reader when a set should be complete. The sieve holds a set's packets until then anyway, so the reader just naps for 0.2 ms. At full load on sockets, one run of each had a p50 of 1.2 ms on 1.6 cores.

One helper stays on watch under load, and makes the checks that can wait. With one core taken by a program of the highest priority, p99 was 59 and 68 ms while that helper took the sieve's lock on its pinned core. Without that lock it was 12 to 16.
Bug 9742 was fixed between those runs too. Not pinning helpers at all gave 10 and 16, so the pins stay, for machines with no idle core.

## Past the CPU

On one core, a node that was a fifth short of CPU finished almost no block. Its drops passed for a flood, and a flood keeps the queue from being shut. Drops now show a flood only if a third of the packets are bad.
A shut queue also opens in the middle of a slot, whose rest then filled the buffers. Such a slot is now given up. Blocks of 25, one run each on the Xeon, with `peak:5`:

| | 1 core, scale 0.7 | 0.85 | 1 | 2 cores, scale 1.5 |
| --- | --- | --- | --- | --- |
| Neither | 1 | 1 | 0 | 5 |
| Giving up slots, whose packets then made it look like a flood | 2 | 0 | 2 | 1 |
| The rule for floods | 25 | 3 | 0 | 1 |
| Both | 18 | 14 | 0, and 3 of 15 | 4 |

Scale 0.7 is just what one core holds, so the machine's other work decides that column. A node that is far short still finishes few blocks, since reading an overflow from the sockets about doubles its cost ([9700](bugs/9700-few-blocks-far-past-the-cpu.md)).

## Where it stands

Single runs of 3 or 4 s, with every block delivered: p99 in ms, and the node's + the kernel's cores. The Xeon's build was not a release build, and its machine had a load of 50 to 110. The EPYC's runs are from step 4.

| Case | Target | Xeon, AVX-512 | EPYC, AVX2 |
| --- | --- | --- | --- |
| `peak` | 2; 1.3 + 1.5 | 10; 1.65 + 1.15 | 3.4; 2.0 + 2.1 (step 3) |
| `peak-flood` | 5; 2 + 3.5 | 14 and 38; 2.1 to 2.2 + 3.2 to 3.6 | 6.9; 2.5 + 6.0 |
| `forgers` | 10; 4 + 4 | 9.5 and 14; 2.7 to 3.0 + 2.6 to 3.5 | 12 and 201; 4.3 + 5.6 to 6.0 |
| `huge-blocks` | 10; 2 + 3 | 16; 2.8 + 1.4 | 14; 3.2 + 2.7 |
| `peak-flood-member` | 10; 3 | 23; 3.4 + 4.1 | 7.4; 4.1 + 6.3 |
| `peak-flood-taken-core` | 20 | 12 to 16 | 68, before the fix under Threads |
| `peak-flood-no-rights` | every block | 23; 6.5 + 4.4, with late senders | 86; 7.3 + 6.9 (step 3) |

Another model's runs without rights lost 3 of 15 and 3 of 10 blocks on the Xeon. One EPYC run with a core taken lost all ten, while bug 9742 was open.
The disk's own sync had a p99 of 3 to 5 ms on the Xeon, so no run there could show 2 ms. In the EPYC's peak flood, SHA-256, signatures and the erasure code took 30% of the node, and the ledger and the API 22%. The sieve took about 10%.
A member's ticketed duplicates are not filtered, and its checks are not gathered by set. That is the next place to look.
