# Catching up at the link's speed

## The problem and the limit

A member that was down for 30 s at full load fetched at 380 MB/s, and its follower was current after 13.8 s. It misses 3 GB, or 97,000 sets. Beside the live traffic, 10 Gbit/s carries those in 3.1 s.
[An earlier study](where-catching-up-takes-its-time.md) found the CPU of four cores to be the limit. So we first took the live load away, and wiped one of three members that held 1 GB.

| Thread of the fetcher, with AVX-512 | µs a set | Of which |
| --- | --- | --- |
| `kw-peers` | 45 | Waking others and sending ACKs 11, copies and zeroing 10, the cipher 4.5 |
| The pool | 54 | SHA-256 21, fresh pages for the log 10, the erasure code and its copy 6 |
| The ledger | 21 | Copies into the log |

A server took about 20 µs a set. `kw-peers` was 90% busy, so it capped any machine at about 700 MB/s. The link needs 32,000 sets a second, which is 3.8 cores beside the live load.

## What each change gains

Each cell is one run on a busy machine, with logs in memory. The time runs from the node's start until its follower's first event.

| Change | Data | Before, s | After, s |
| --- | --- | --- | --- |
| Images stay in their frame, with no copy | 1.04 GB | 1.96 | 1.69 |
| The pool reads and decrypts the answers that have piled up; also six cores, and not four | 1.04 GB | 1.69 | 0.92 |
| With 10% loss: stuck requests go to another partner once the link is idle, and a lost SYN is repeated after 200 ms | 0.72 GB before, 0.88 after | 2.42 | 1.46 |

**Reading on the pool** needs no new thread. `Receiver::receive` is safe to cancel, so a job polls it once, and takes what the socket has. Answers pile up only while `kw-peers` falls behind, so a slow link never pays for the extra hand-over. That thread's share fell from 92% to 34%.

**Under loss** the rate was never the trouble: 85% of the data came in 1.2 s, and the rest took another second. `ss` showed one connection in back-off with 1.3 MB behind it, while the others were idle. Those requests were reserved for over a second.

**Fresh slots** come as fragments, so that the node can relay them. At peak load those are 640 MB, and they came at 450 MB/s through the workers. We first took them all as images while catching up. That failed three tests: a lone partner that offered a slot still to come kept the node unready for 30 s, for one.
Now a block comes as images only if two partners have it whole, which also shows that it needs no relay. That gained little: 460 and 550 MB/s in two runs.

**What stands in the way at peak load** is the ledger's one thread. In the second of those runs it was 91% busy, at 38 µs a set, and 40 MB of sets waited for it. A quarter of that was faults on fresh pages, and a third was its two copies of each byte.

## What we did not do

- **Skip the parity** when several members vouch for an id. It halves the check, but is safe only if over a third of all members vouch, so it would help only tiny clusters.
- **Larger requests.** They save wake-ups, and double the memory for answers.
- **[Bug 860](bugs/860-catching-up-fills-the-link-at-first.md)** is as it was: at 200 Mbit/s and 80 ms, the queue's p90 was 209 ms before and 218 after. A pace that starts at the stated `upload` would help those who state it, and slow every link that is faster down than up. It was not built.

## Far peers

These are from `bench/far.py`, with three peers, 158 MB and 2% loss. Its Python carries every packet, so the rates are low.

| Round trip | Before, s | After, s |
| --- | --- | --- |
| 20 ms | 1.6, 2.1 | 1.8, 1.6 |
| 80 ms | 4.2, 4.2 | 4.6, 4.7 |
| 200 ms | 8.6 | 9.1 |

So nothing here helps a far node, and it may be a tenth slower. The bytes that came twice were the same, at 1 to 4%. The cause was not traced.

## At full size

Four members on an idle 32-core VM with AVX2, with logs in memory. Each row is one run, and the old build was not run beside them. At full load, the kernel held the link to 10 Gbit/s.

| Fault | Cores each | Fetches at, MB/s | Ready, s | Current, s | Target, s | Measured before, on four cores | The others' p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 30 s down at full load | 4 | 490 | 6.7 | 9.6 | 5 | 13.8 | 4.7 |
| Wiped, with 3 GB | 4 | 510 | 6.6 | 7.0 | 5 | 8.2 | 5.3 |
| Wiped, with 3 GB | 7 | 760 | 4.7 | 5.2 | 5 | | 3.1 |
| 10 s down at peak load | 7 | 470 | 4.7 | 6.6 | 4 | 8.8, at four fifths of it | 21 |

An earlier build, on seven cores and an uncapped link, fetched 1,000 MB/s after 30 s down and was ready in 3.5 s. It was current only after 7.8 s, since followers and the sequencer's backlog had yet to get quicker.

On each of two new VMs the first run fetched only 100 to 230 MB/s, and was not current after 13 and 20 s. Sets waited for the log, and the ledger's thread was 91% busy in the one run that showed it.
We take that for [the fault of fresh memory](where-catching-up-takes-its-time.md#two-faults-of-the-rig), since no later run had it. It was not profiled, and filling the memory by `fallocate` did not prevent it.

No target is met. What stands in the way:

- **Four AVX2 cores are full**, at 3.5. Checking and decrypting take about half of that.
- **On seven cores it is the link.** The node takes in 1,020 MB/s of 1,250, which is its pace of 85% beside 260 MB/s of live traffic.
- **A follower then reads for 2 to 3 s** what it has missed. Most fetched blocks also completed only in the last second, as their sets come out of order and wait in the sequencer's backlog.
