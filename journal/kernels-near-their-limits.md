# The kernels, near their limits

## The problem

Version 0.4.0 was 2.4, 15 and 7 times as fast as Firedancer's resolver on honest packets, forgeries and full load's mix.
The targets were 3, 18 and 10, and over 2 on honest packets with AVX2. Only the last is met: [firedancer-comparison.md](firedancer-comparison.md)
has the ratios. This entry is about the mathematics, which was about 70% of an honest packet.

## Method

The Zen 5 VM was at a load of 45 to 98, where one binary's time varies twofold. So a small program linked the old crates and the new,
and ran each case on one and then the other, 41 to 5,000 times. Each figure below is the median of new over old. Repeats of one
pair differed by up to 0.05, so gains under that are not certain. No figure is from an idle machine.

A wrong turn first: with `lto = "off"`, which unlike `false` also stops inlining between one crate's codegen units, an honest
packet took 1.5 times as long on AVX-512 and about ten times as long on AVX2. Never time such a build.

## Each change by itself

| Change | Case | AVX-512 | AVX2 |
| --- | --- | --- | --- |
| Parity by an additive Fourier transform (c8850e2) | coding 32:32 with no data lost | 0.32 | 0.21 |
| | 3 data fragments lost | 0.60 to 0.66 | 0.38 |
| | 16 lost | 0.90 | 0.73 |
| With it, up to 8 wanted shards summed in place (d77d02a) | 3 lost | 0.48 | 0.31 |
| | 4:4 | 0.79 | 0.77 |
| Inner blocks transposed straight from the packet (5d24960) | 32 leaves | 0.93 | not used |
| Three leaves padded to four for SHA-NI (b2c921a) | 3 leaves | 0.87 | 0.94 |
| A climb stays in its lane (b2c921a) | 16 climbs | 0.76 | 1.02 |
| A whole set is checked with no proofs built, and with tables (b2c921a) | one 32:32 set | 0.34 | 0.45 |
| Entries looked up in vectors, and no t before a doubling (eaff221) | 64 forgeries | 0.93 to 0.97 | 1.02 |
| One point in four lanes, and a shorter prefetch (a41864b) | a lone forgery | 0.84 | 0.78 |
| | a lone honest check | 0.95 | 0.82 |
| | building a key's table | 0.86 | 0.80 |
| With the two above, loads before prefetches (51618ac) | 64 forgeries | 0.86 to 0.92 | 0.94 to 1.03 |
| **All together**, from parsing to the image, with a lone check | 32:32 with 3 lost | 0.86 to 0.90 | 0.81 |
| | 4:4 | 0.95 | 0.85 to 0.92 |
| | 1:1 | 0.89 to 0.93 | 0.85 |

Coding a 1:1 set got 10 to 20 ns slower, from choosing a method. Removing the allocations from authentication and recovery, and aligning
rebuilt parity, were not timed by themselves.

### The erasure code

[erasure-code.md](erasure-code.md) dismissed a transform when coding was 7% of the samples. On AVX2 it was over 20%.
Lost data still comes from Lagrange's formula, and the transform then gives the parity from the 32 data shards.

By count of vector operations, two other ways cost the same as this one when 16 are lost, and more when few are: one transform of 64 points with a formal
derivative, and solving for the lost data from syndromes. Neither was built. Shapes with more than 32 data fragments gain nothing.

Summing in place for every shape would have been one method and not two. It made 67:67 cost 1.17 on AVX-512 and 1.22 on AVX2, and a leader picks
the shape. That variant differs from d77d02a in one limit and a loop.

### Prefetches get dropped

Four forgeries at a time first got slower (1.16 to 1.28), with a third of the samples on the loads that open a step. The look-up now ran ahead
of the prefetches, so 320 of them came in one burst. A burst of 912 was worse (1.44 for eight checks), and one of 128 was better (0.96).
So the CPU seems to drop what it has no room for. The distance is now 10 steps, and the first steps are asked for twice. The same holds for packets' headers.

## Tried and dropped

Each is a few lines, and only the first has a commit.

| Trial | Result |
| --- | --- |
| SHA-256's rounds inlined in the leaves' loop (c61d2c5, removed in 5d24960) | 0.96, against 0.93 for what replaced it |
| The next block transposed during this one's rounds; or one function for transposing and rounds | 0.93 and 0.92: the same |
| The plain round, with one operation less and a longer chain | 0.96 |
| Leaves' prefetches after their loads | no change |
| Separate sums for the halves of a product | 1.07, against 0.96 |
| A base table of 6 MiB, which saves 8 of 57 additions | 0.92 to 1.01, against 0.97: misses take the gain |
| Negating an entry by its address, not by blends | 0.99 on AVX-512 and 0.95 on AVX2, against 0.97 and 0.98 |
| A step's prefetches in two halves | no better than putting the loads first |
| Huge pages for the tables | within the noise |

## What is left

Shares of an honest packet in `keelway bench core`, on AVX-512:

| Part | Share | Why it stays |
| --- | --- | --- |
| SHA-256 | about 45% | The root needs all 64 leaves. A block of 16 lanes is 1,770 vector operations, or 442 cycles on four ports. The least measured was 600, on a shared core. |
| Ed25519 | 9% | One check a set, which fills no lanes. A quarter of it is the inversion that gives the sign of x. |
| Erasure code | 7% | The multiplications are down to about a quarter. The rest is reading 32 shards and writing 32. |
| Copies | 5% | The image, and fragments that wait for the next batch. |
| Parsing, look-ups and the rules | about a third | Thinly spread. The largest part is the first read of each header from memory, which a live node has in cache. |

Three times Firedancer's speed needs 5 to 14% less, and only the last row has that much to give.

Half of a forgery is the sum: 57 additions and 7 doublings, each about 740 vector operations. Fewer additions need larger tables, and the trial of
those lost to cache misses. A fifth is SHA-256. At full load about 6% goes to building tables and to checks made before a key has one,
which a running node has long since paid. Ten times on the mix needs 3.1 on honest packets and 18 on forgeries with that cost included,
so it stays out of reach until both are passed.

Untried, with the gain that a count of operations gives:

- Seven columns, with key tables twice as large: 12% of the sum, if misses don't take it.
- A subtraction's bias folded into a product's first term: 2% of the sum.
- A faster inversion: at most 1% of an honest packet.
- Hashing the rebuilt leaves of several small sets together: 0.02 cores at 26,000 sets of 4:4 a second.
- A SHA-NI kernel for exactly two leaves: 0.4 µs for each such call.
