# SHA-256: own kernels beside two libraries

A 32:32 set has 64 leaves of 17 blocks and 63 nodes of 2. On `sha2` that is 42 µs and 7 µs, about
twice the budget for the whole set.

All figures are from one core of a Zen 5 VM (32 vCPUs) that other builds were using, at load 3 to 20.
Each is the best of 60 passes over messages in cache, in ns for the batch.

## What was tried

`tape-sha256` 0.2.2 came first, since a library would have been the better answer. Its dispatch and its
32-lane kernel were read, and it is as fast as our kernel on what it was built for, 32 or 64 messages of
one length. But a node seldom has those. A batch holds what arrived, data leaves are 25 bytes shorter
than parity leaves, and tree levels shrink from 32 to 1.

| Batch | sha2 | tape-sha256 | Own |
| --- | --- | --- | --- |
| 1 leaf | 646 | 702 | 635 |
| 2 leaves | 1,293 | 1,352 | 889 |
| 12 leaves, mixed lengths | 7,727 | 4,130 | 2,880 |
| 16, mixed | 10,320 | 4,441 | 2,886 |
| 31, mixed | 20,233 | 10,619 | 6,746 |
| 32, one length | 20,994 | 6,303 | 6,059 |
| 64, one length | 41,758 | 12,068 | 11,887 |
| 1 node | 106 | 145 | 54 |
| 16 nodes | 1,724 | 741 | 353 |
| 32 nodes | 3,399 | 1,218 | 696 |

(The one-node figure is throughput. Along a proof each hash waits for the last.)

- **One wave of 16 lanes is enough.** tape interleaves two waves to hide latency. Regrouping a round so
  that both new words are three operations from the old ones does the same at 16 lanes, for one more
  subtraction. An empty `asm!` after each sum keeps LLVM from regrouping it.
- **Masked loads** read the first and last block in place, so ragged batches need no staging copy.
- **Under 7 messages go to SHA-NI**: 6 leaves take 2,737 there, and a wave takes 2,980.
- **Own SHA-NI for leaves lost.** The table's "Own" has two streams (05c2325): 4 leaves took 1,835 against
  1,400 for tape's four. With four streams (83395a9), 32 leaves took 13,205 against 10,609. Going
  over to tape took a set on the AVX2 path from 58.6 to 54.7 µs (medians of three pairs). Its SHA-NI backend
  can be named only through a hidden interface, so the version is pinned.

## The choice

Own kernels for AVX-512, and for nodes on SHA-NI. tape-sha256 for leaves on SHA-NI, and for CPUs with
vectors and no SHA-NI. `sha2` for the portable path, and as the reference in tests.

## The wrong guess: arithmetic was not the limit

With packets streaming from memory the new kernel took 27.0 µs for 32 leaves, the same as `sha2` (26.9).
Sixteen streams of 1 KB are too short for the hardware prefetcher. Prefetching each lane some blocks
ahead, and the headers before parsing, gave (µs for 32 leaves, parsing included, two runs):

| Blocks ahead | 2 | 3 | 6 | 17 (the whole leaf) |
| --- | --- | --- | --- | --- |
| µs | 10.7, 11.2 | 10.5, 10.3 | 9.6, 9.0 | 14.0, 12.5 |
