# What a set costs, and where it went

Figures are from a Zen 5 VM shared with other builds, at load 20 to 90 on 32 vCPUs. One binary varied
from 44 to 72 µs a set, so only paired runs and profile shares mean much.

## No tree for a partial set

A set must check each fragment's whole proof, hash no node twice, and stay small when a leader opens
16,384 sets of one fragment. A table of known nodes takes 2.5 to 10 KB a set from the start. Instead each
held fragment keeps its own path, 160 bytes. A newcomer is hashed up to the level where it meets its
closest held relative, and compared with that relative from there on. A set of one fragment allocates under 1.5 KB.

## Steps, by `keelway bench core` on honest traffic

| Change | µs a set |
| --- | --- |
| vector SHA-256 and GF(2^8), stock signatures | 146 to 148 |
| prefetching in the hash kernel, and vector signatures | 78 to 85 |
| hashing only `k` fragments, one look-up for each set, prefetched headers | 53 to 57 |

The last step came from the profile. A batch of 128 packets often holds a whole set, and all of it was
hashed and copied before recovery rebuilt and hashed the surplus again. Now positions past the `k`-th
wait a round, and by then are duplicates. That loses no evidence, because recovery checks every position
against the same root. Nothing waits in the last round, so forgeries can't starve a set.

After it Firedancer took 2.27 times as long (2.25 to 2.31, three pairs, load 53). The profile: SHA-256
35%, signatures 7%, GF(2^8) 6%, waiting for headers 5%, picking rounds 4%, copying 4%.

The fragment crate alone (`cargo bench -p keelway-fragment`, cold packets) took 28 to 42 µs for a 32:32
set, against a goal of 22. The 64 leaves alone take 12 in cache.

## Tried and dropped

- **The lowest nodes in lanes, with the leaves** (1042875, removed in 48f9d07). `offer` hashes 30 to 50 nodes
  a set one by one, 6% of the samples. Best of 27 runs: 43.7 µs without, 43.4 with one level, 43.9 with
  two. Filling the lanes costs what it saves.
- **Batches of 256**: 41.2 against 43.7, probably from fuller signature lanes. Not kept: at full load a
  node would wait a millisecond for that many, so the gain would be the benchmark's only.

Not built: skipping, in recovery, the nodes that arrivals already proved (half of a tree that takes
under 2 µs), and a pool for the sets' buffers (`malloc` and `free` are 2.4%).

## Other shapes, and data alone

| Traffic, fragment crate alone | ns a position, AVX-512 | AVX2 |
| --- | --- | --- |
| 32:32, 10% lost | 547 | 878 |
| 32:32, data alone | 528 | 889 |
| `k` and `m` uniform in 1..=67, any `k` | 555 | 923 |
| the same, data alone, first parity index known | 944 | 1,347 |

Three things keep the search for a shape cheap. A node that is its own sibling shows where the tree
ends, which rules out many `m` with no hashing. A guess is tested on the subtree that starts at position
`k`, which the last data fragment's proof holds: for odd `k` that is one leaf. And parity shards do not
depend on `m`, so later guesses only rewrite headers.

Encoding and signing a 40 MB block ran at 626 MB/s on AVX-512, 414 on AVX2 and 90 on the portable path.
