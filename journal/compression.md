# Compressing sets in the log

**Problem.** At peak load the log wears out a drive in about a year. The target was half the bytes written for the block of the Solana testnet capture, off the early path.
**A trial reached half, and was removed.** The log stores sets as they are.

## Each set by itself

The block has 949,152 bytes, and is mostly votes. It was cut into pieces of a set's size, by `lz4 -b1 -B30816` (1.9.4) and the same for `zstd` (1.5.4), on a busy AMD EPYC. A range is two runs.

| | Ratio | µs to pack a set | To unpack | Cores at peak load, 6,500 sets a second |
| --- | --- | --- | --- | --- |
| LZ4, `--fast=8` | 2.12 | 6 | 1.1 | 0.04 |
| LZ4 | 2.25 | 19–20 | 1.6 | 0.13 |
| zstd, `--fast=5` | 2.28 | 26–32 | 4–6 | 0.2 |
| zstd, `--fast=1` | 2.39 | 54 | 5 | 0.35 |
| zstd, level 1 | 2.39 | 96 | 5 | 0.6 |

zstd gains 6% at most, so only LZ4 was tried in a node.

## In a node

The commit "Trial: switches for faster submitting, for a follower that is behind, and for LZ4 in the log" packs a set with `lz4_flex` as it is appended, and unpacks it for each reader.
These are three rounds of `lone:4 --stream follow --content`. The node shared four cores of a busy machine with the senders, so the times only compare the rows.

| | Bytes written for each byte | p50 in ms | p99 | Peak MiB |
| --- | --- | --- | --- | --- |
| Plain | 1.07–1.08 | 2.7; 3.8; 3.7 | 11; 14; 15 | 77–84 |
| LZ4 | 0.51–0.52 | 4.1; 4.9; 6.7 | 18; 22; 20 | 105–148 |

By `perf`, packing took 18 µs a set and unpacking 6. That was a quarter of the CPU time of the ledger's thread, through which every range passes. Peak load was not run.

## Why it was removed

- **It is on the early path.** A record's position depends on the lengths before it, so a set is packed before its range is sequenced. Packing later, into a place of the full length, would leave holes. Each set would then be a write of its own, rounded to 4 KiB, which computes to about 0.65 bytes for each byte.
- **A [torn set](one-sync.md#torn-sets) goes back in its place,** and must match the record's checksum. So every later release would have to pack to the very same bytes, which no library promises. The trial can't mend a torn set at all.
- **Readers now share a set's bytes.** Each consumer, transfer and repair would unpack a copy of its own, outside the budget for reading. That is 0.2 cores for each GB/s that they read.

A later design should try LZ4's fast level on the workers, where it would add 6 µs to a set. It must first give a torn set a new place in the log.
