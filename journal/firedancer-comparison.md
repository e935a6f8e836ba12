# Timing the core against Firedancer

## Method

Firedancer 178b48fe was built outside the repository with its native settings, by gcc 12, gcc 16 and clang 23.
A small program loads a capture and times `fd_shred_parse`, a leader look-up and `fd_fec_resolver_add_shred`
for each packet. For each capture Firedancer gets the fastest of the three builds in a trial run, and a depth of
16 sets, which recovers every set and suits its cache. It and `keelway bench core` then run in turn on one pinned core, five times.

The captures come from `keelway testnet capture`: `honest` and `full` with 3 blocks, `forged` with 19.
Both sides must report the capture's count of packets, sets and forgeries, and Firedancer's own counter must show
that it hashed every forgery before refusing it.

## First figures, on an overloaded machine

Commit 51b347b, AVX-512, on a 32-core AMD EPYC (Zen 5) VM at a load of 45 to 68. Median and range.

| Traffic | Firedancer | Keelway | Ratio of each pair | Target |
| --- | --- | --- | --- | --- |
| Honest, µs a set | 162 (161 to 163) | 71.1 (70.2 to 72.5) | 2.28 (2.24 to 2.29) | 2 |
| Forged, µs a packet | 28.4 (27.5 to 29.3) | 3.61 (2.93 to 3.91) | 8.0 (7.3 to 9.4) | 10, missed |
| Full load, core-seconds for 300,000 packets | 2.19 (2.14 to 2.21) | 0.567 (0.540 to 0.614) | 3.8 (3.6 to 4.05) | 5, missed |

The load matters. In calmer moments Firedancer took 105 µs a set and 25.5 µs a forgery. Eight runs in a row
of Keelway on forgeries (857f72d) ranged from 3.55 µs down to 1.88 µs a packet.

The profile of those runs: sums from tables 42%, SHA-256 16%, checks before their key had a table 8%, parsing 3%,
building tables 3%, SHA-512 2%. Each run starts with no tables, and the full-load capture has only 47,295 forgeries
to spread their cost over. The signature benchmark puts that cost at about 75 ms, or 14% of the full-load run.

## After comb tables

Commit 097b1e2 ([signature-combs.md](signature-combs.md)), with the same captures: about a second of traffic each,
warm-up included. One trial run could pick a Firedancer build that noise had favoured, so on honest traffic and
at full load each build now gets the best of five. Median and range of five pairs.

| Traffic | Machine load | Firedancer | Keelway | Ratio of each pair | Target |
| --- | --- | --- | --- | --- | --- |
| Honest, µs a set | 38 | 115 (103 to 120) | 47.3 (45.2 to 52.8) | 2.28 (2.20 to 2.54) | 2; aim of 2.5 missed |
| | 105 | 202 (191 to 203) | 83.5 (78.2 to 85.2) | 2.42 (2.39 to 2.57) | |
| Forged, µs a packet | 100 | 28.8 (28.4 to 29.4) | 2.42 (2.25 to 2.45) | 12.0 (11.6 to 12.8) | 10 |
| Full load, core-seconds for 300,000 packets | 35 | 1.64 (1.63 to 1.66) | 0.254 (0.249 to 0.255) | 6.51 (6.41 to 6.55) | 5 |
| | 102 | 2.05 (2.04 to 2.06) | 0.401 (0.395 to 0.406) | 5.13 (5.03 to 5.16) | |

A busy machine slows Keelway's vector code more than Firedancer's signature check, so full load has little margin there.

Other shapes, against honest 32:32 in five interleaved runs at load 31:

| Traffic | µs a set | For each fragment used | For each packet received |
| --- | --- | --- | --- |
| Honest 32:32 | 66.9 (65.1 to 75.6) | 1 | 1 |
| Mixed shapes | 79.8 (79.4 to 81.4) | 1.12 (1.01 to 1.16) | 1.12 (1.02 to 1.17) |
| Data alone | 60.5 (59.5 to 139) | 0.91 (0.80 to 2.13) | 2.18 (1.93 to 5.12) |

The target of 2x holds for each fragment used. For each packet received, data alone misses it: the same work
on a set is spread over 32 packets, and the honest capture has 77, of which 45 are cheap duplicates.

## What the comparison leaves out

- Sockets, disk, relay and consumers, on both sides.
- Firedancer's memory is allocated and touched before the clock starts, and asks for huge pages. Keelway's start-up,
  page faults and table building are timed.
- Keelway also checks the rules between sets and orders the output. Firedancer does that in other components, which are not timed.
- Firedancer accepts only 32:32 sets, so other shapes are not compared. Its shipped depth is 32,768 sets.
- Firedancer checks each packet as it comes. Keelway gets full batches from a capture, and spends 8 MiB on
  tables. Live batches are smaller: see [signature-checks.md](signature-checks.md).
- Firedancer's timed loop prefetches packet headers four ahead. Keelway prefetches a batch's headers as it starts on it.
- Keelway writes a rebuilt fragment's signature and proof only for relay, which is off here.
- All forgeries name slots with no real sets, and no set is re-signed.

## Version 0.5.0, with a batch size

The method and the captures are those above. Firedancer 178b48fe was built by gcc 12 alone, from only the files that its resolver needs, with its own flags.
That compiler tunes for Zen 3 and uses AVX-512 and GFNI. For the AVX2 rows Firedancer was built without those two, and both sides keep SHA-NI.
Its forgeries are the capture's first 30,000, since each costs it the same. Each of Keelway's runs is a new process.

Keelway has the changes of [kernels-near-their-limits.md](kernels-near-their-limits.md) and the worker of 772614c. The Zen 5 VM was at a load of 45 to 98.
Times are nanoseconds a packet, as the median of five pairs.

| Path | Traffic | Batch | Firedancer | Keelway | Ratio of each pair | Target |
| --- | --- | --- | --- | --- | --- | --- |
| AVX-512 | Honest | 128 | 2,139 | 827 | 2.63 (2.51 to 2.93) | 3, missed |
| | | 128, in a calmer spell | 1,658 | 617 | 2.86 (2.48 to 3.21) | |
| | | 16 | 2,139 | 1,092 | 1.97 (1.94 to 2.27) | |
| | | 1 | 2,139 | 1,849 | 1.16 (0.96 to 1.33) | |
| | Forged | 128 | 40,184 | 2,954 | 13.5 (13.4 to 14.3) | 18, missed |
| | | 128, calmer | 30,615 | 1,854 | 16.7 (15.1 to 17.8) | |
| | Full load | 128 | 8,683 | 1,350 | 6.45 (6.18 to 9.92) | 10, missed |
| | | 128, calmer | 6,693 | 943 | 7.03 (5.19 to 8.23) | |
| AVX2 | Honest | 128 | 2,593 | 1,087 | 2.38 (2.28 to 2.43) | 2 |
| | | 16 | 2,593 | 1,274 | 2.03 (2.00 to 2.12) | |
| | | 1 | 2,593 | 2,064 | 1.24 (1.06 to 1.26) | |
| | Forged | 128 | 54,723 | 5,784 | 11.0 (9.0 to 12.5) | |
| | Full load | 128 | 12,068 | 2,045 | 5.60 (4.34 to 6.85) | |

Straight after the calmer series, the code before these changes (72d2104) gave 2.49 (2.14 to 2.56), 16.3 (14.9 to 17.7) and 6.21 (5.48 to 6.93).
So the gain on forgeries is within the noise. One earlier pair of that code gave 1.83 on honest packets with AVX2, and 0.78 and 0.90 for batches of one.

A busy host slows Keelway more than Firedancer, whose honest packet takes 1,090 ns on an idle one. The ratios were not measured there.

## Against Firedancer 05fd458f, with copies

That resolver now keeps tables for its leaders' keys too. The target was twice its speed on `honest`, and on the new capture `copies`, where each fragment comes 2.4 times. **It is missed.**

Firedancer was built by gcc 12 and clang 23, and gets the faster of the two in each round, at a depth of 16. Each program gives the best of three runs in one process.
The Zen 5 VM was at a load of 65 to 112, and no quiet one had AVX-512. Ratios are Firedancer's time over Keelway's: the median of nine rounds, or seven on AVX2, and their range.

| Each row adds one change | `honest` | `copies` |
| --- | --- | --- |
| Firedancer, ns a packet | 1,163 | 601 |
| Before | 1.51 (1.29 to 1.88) | 1.46 (1.23 to 1.99) |
| A page of fragment cells for each thread | 1.55 (1.43 to 1.60) | 1.44 (1.31 to 1.99) |
| Leaves are prefetched, where it had been the references to them | 1.77 (1.49 to 2.18) | 1.56 (1.12 to 2.10) |
| Packets of finished sets are settled by their headers, with the other changes of the workers at that time | 1.79 (1.54 to 2.27) | 1.74 (1.28 to 2.42) |
| AVX2, without that last change | 1.65 (1.25 to 1.82) | 1.58 (1.25 to 1.67) |
| AVX2, with it | 1.58 (1.31 to 1.89) | 1.68 (1.49 to 1.78) |

The prefetch took the leaves' loading from 14% of the samples to 4%. The cells' cache gains nothing that shows on one thread, and was not timed on many. It is there so that
workers don't meet at the pages' lock. It keeps cells of one page only, since 64 cells from anywhere could pin 12 MB for as long as a thread is idle.

**The comparison favours Firedancer in one way:** its capture lies in huge pages, and Keelway's does not. With `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` both do. The last build then gave
1.87 (1.41 to 2.47) and 1.94 (1.45 to 2.33) on AVX-512 in seven rounds, and 1.79 (1.53 to 1.88) and 1.83 (1.49 to 1.93) on AVX2 in five. The load was falling meanwhile, so not all of that gain is the pages'.

### What is left

| Stage | Share of `honest` | Why it stays |
| --- | --- | --- |
| SHA-256 | 41% | The rounds alone are 30%, for the 76 blocks of 16 lanes that a set needs. |
| Signature | 7% | About 3 µs a set, which is its limit. |
| Erasure code; copies | 5%; 4% | Nothing was changed. |
| Parsing, look-ups and the rules | the rest | No function has over 4%. On `copies`, the first read of each header is 10%. |

- SHA-NI beside AVX-512 was not built. By a rough count a block takes about 200 micro-operations with SHA-NI against 110 in a lane, and both use the same ports.
- Other prefetch distances, and other limits for handing a short batch to SHA-NI, went to a quiet machine that turned out to lack AVX-512. So they are untried.
  On its AVX2 path, prefetching only each leaf's first 256 bytes changed nothing (826 to 847 ns a packet, against 840 to 843 and one run of 1,330).
- Checks of forgeries were not changed. At about 2.5 µs each, full load's 50,000 are 0.13 cores on AVX-512. On that AVX2 machine they took 7 µs, which is 0.35 cores.
