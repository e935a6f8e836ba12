# How packets reach their owners, and when threads wake

This is the design of 0.2.0. [one-owner.md](one-owner.md) says what replaced it.

Figures are from `keelway testnet --nodes 1 --load full --seconds 6`, one run each unless a range is given.
The *quiet* machine is a 32-core EPYC VM without AVX-512 or GFNI, so it ran the AVX2 path. The *busy* one
has both, and a load of 30 to 60 from builds. On the quiet machine one configuration varied by 0.15 cores
within a series, and by 0.4 between series, so only large differences mean anything.

Every variant is in 1b926c5 and 2af106b, behind `KEELWAY_TRY_` variables. 25774ea removed the losers.

## Steering in the kernel against hand-over

A classic BPF program repeats the router's hash, so that a datagram lands on its owner's socket. Without it the
kernel spreads by source address, and each thread copies most packets to another's inbox.

| Quiet, 4 owners | Steering | Hand-over |
| --- | --- | --- |
| Delivery p50 | 1.5–1.6 ms | 2.0–2.2 ms |
| Cores | 1.96–2.11 | 1.99–2.14 |
| Peak memory under a flood at one set, senders late | 90 MiB | 178 MiB |
| Lost at the socket in that run | 252,000 | 981,000 |

The guess was that the extra copy would show in CPU. It hardly does. Steering won on latency, because a
handed-over packet waits out two naps. Hand-over stays for what steering gets wrong: a segmented train follows
its first datagram, and a test sends such trains. A kernel that refuses the program falls back on it too.

## Checking at once against waiting for a batch

A thread that has emptied its sockets either goes back to `poll` or naps first.

| Quiet, 4 owners | Cores | p50, ms |
| --- | --- | --- |
| No nap: check at once | 3.34 | 0.75 |
| 0.5 ms | 1.96–2.11 | 1.5–1.6 |
| 1 ms | 2.12 | 2.3 |
| 1 ms, all naps ending together | 2.21 | 1.9 |
| 0.5 ms, commits at least 1 ms apart | 2.06 | 2.2 |
| 1 ms, commits at least 1 ms apart | 1.90 | 2.7 |
| 6 owners, 0.5 ms | 2.20 | 1.4 |
| **6 owners, 1 ms ending together** | 2.07–2.21 | 1.5–1.6 |

On the busy machine the owners woke 31,800 times a second without naps, 9,900 at 0.2 ms, 5,000 at 0.5 ms and
3,000 at 1 ms. Napping at all saves over a core. The rest is within the noise for CPU, so latency decided: spaced
commits cost 0.4 to 0.7 ms and went. The 1 ms beat was kept over 0.5 ms on thin evidence, for its fewer wake-ups.
A nap is shorter where socket buffers are small, and a lone packet is followed by none.

The wake-up counts, and the flood rows of the first table, come from two earlier series that were otherwise void, because the testnet's single sending thread ran seconds late and
offered about 230,000 packets a second. That was first blamed on the busy machine, until the quiet one did the same.

## How many owners

The first default was half the cores, at most 4. On the AVX2 path that lost a block in 9 of 14 runs of all variants, with
packets dropped at the socket. Later runs put the longest delay in the first second, when 167 leaders' keys have
no tables yet. Two owners were cheapest (1.75 cores) and lost the most. Six or eight lost nothing in four runs. So
the default is one a core, up to 6.

## A second node on the same port

With `SO_REUSEPORT` set before `bind`, a second node of the same user joins the first one's group, and each gets
half of the packets. A probe socket would leave a race. So the first socket binds without the option and gets it
afterwards; later sockets can then join, and another node's first socket can't.

## The allocator

Preloaded into the same binary, on the quiet machine:

| | glibc | jemalloc 5.3 | mimalloc 2.0 |
| --- | --- | --- | --- |
| Cores at full load | 1.96–2.11 | 2.17 | 2.01–2.18 |
| Peak memory at full load | 84–86 MiB | 95 MiB | 93–94 MiB |
| Peak memory of a light node | 12 MiB | 18 MiB | 17 MiB |

Allocation is about 5% of the profile, and neither library's gain showed through the noise. Both cost a quarter of
a light node's 24 MiB, so the system allocator stays. After 66 s at full load with leaders who never finish their
sets, a node limited to 256 MiB had peaked at 185 MiB (239b6b3).

## The target of 1.5 cores is missed

At 0008e40 the quiet machine took 2.06 cores, with p50 1.5 ms, p99 3.1 ms, p99.9 16 ms and a sync p99 of 0.7 ms,
over 12 s. No quiet machine with AVX-512 was at hand. The busy one took 1.7 to 1.8 cores before the beat, split so:

| Share | Where |
| --- | --- |
| 42% | the kernel, of which 7 points copy datagrams and 6 switch tasks |
| 22% | signature checks |
| 12% | `memmove` and the allocator |
| 7% | SHA-256 |

Half of the packets are duplicates, and each is still copied out of the kernel in full. A filter that knew the
finished sets could drop them sooner, but needs eBPF and so privileges. Next would be multishot `io_uring` receives,
and fewer active owners while there is no flood.

### A second look, at 785e4c1

The quiet machine took 2.03 to 2.16 cores over 60 s. The AVX-512 machine at a load of 10 took the same, 1.99 and 2.04, so the vector
width is not what is missing. Its profile over 2 s:

| Share | Where |
| --- | --- |
| 48% | the kernel: 11 points switch tasks, 5 copy datagrams |
| 18% | sums from signature tables |
| 9% | `memmove` and the allocator |
| 7% | SHA-256 |

By thread, the owners have 76%, the ledger 14% and the API 7%. A live check costs about 6 µs, against 1.6 µs in `bench core`. An owner has
only about nine to make after each nap, probably on cold caches.

| Tried, 4 s runs | Cores | Cost |
| --- | --- | --- |
| Nothing (03ad7c2, quiet) | 2.13, 2.57, 2.12 | |
| Naps of 2 ms | 2.18, 1.90, 1.97 | p50 from 1.5–1.9 ms to 2.2–2.4 |
| Three owners | 2.14, 1.89, 1.95 | half the capacity for floods |
| Huge pages for the whole heap, by `glibc.malloc.hugetlb=1` (AVX-512 machine) | 1.85, 2.00 against 1.99, 2.04 | not measured |

None comes near 1.5, so none was kept. Next would be to put off every unpromising stranger, not only when behind, and check them 64 at a time.
That could save most of the 18%. After that come the receive path and fewer wake-ups, as above.

## The nap, again

With the tail under control, the nap was most of what was left of a set's latency. The first choice of 1 ms had rested on thin evidence.

| Nap | AVX-512, quiet: p99, ms | Cores | AVX2, three alternating runs of 20 s: p99, ms | Cores |
| --- | --- | --- | --- | --- |
| 1 ms (007b7e3) | 1.76 | 1.10 | 3.1, 3.6, 3.5 | 1.99–2.23 |
| **0.5 ms** (4e5e9a6) | 1.15 | 1.36 | 2.6, 2.6, 2.9 | 2.50–2.56 |
| 0.25 ms | about 1.0 | 1.85–2.1 | | |

The AVX2 runs compare 007b7e3 with c1209a1, so they include other changes. p99 ranks above cores, so 0.5 ms won: it takes a third off the p99 for a
quarter of a core, and stays within 1.5 cores on the AVX-512 machine. On the AVX2 machine it widens a miss. The next halving buys a tenth for
half a core.

That machine's 1.1 cores also correct the last section. The vector width does matter: the 2.0 cores seen there were a busy host's.
