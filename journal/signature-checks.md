# Checking signatures

The window tables described here were later replaced: see [signature-combs.md](signature-combs.md).

## The problem

Each forged packet costs one Ed25519 check, and full load has 50,000 a second under 167 keys.
ed25519-dalek takes 40 µs a check here, with the key's decompression: two cores for forgeries alone.
Firedancer takes 25 to 28 µs a packet, so ten times that leaves about 1.5 µs for the check.
The verdict must be `verify_strict`'s, which rules out random-combination batches.

All figures are from `cargo bench -p keelway-signature` on one core of a 32-core AMD EPYC (Zen 5) VM
that was busy with builds (load 10 to 55). Medians moved by up to twofold between runs, so options are
compared by the least of nine interleaved runs. Differences under a tenth are within the noise.

## What it does

- With a table of the key and one of the base point, S B - k A is a sum of 36 + 21 entries and no doubling.
- Eight checks take a lane each (four on AVX2). Fewer are spread over the lanes and summed at the end.
- A forgery needs no inversion. The sum's y is compared with R's as Y = y Z, and only a match goes on
  to the inversion that gives the sign of x.
- R is never decompressed. A sum that compresses to R proves that R is a point, and small order is five values of y.
- Keys without a table go through doubling on the lanes, so a miss costs 4 µs and not 40.
- One generic implementation serves both instruction sets. Each supplies only its multiplication and shuffles.

## Options

Nanoseconds a forged check on IFMA, 167 keys. "Fresh" is 200,000 checks from an empty state, building included.

| Option | Batch 8 | Batch 64 | Fresh | Tables |
| --- | --- | --- | --- | --- |
| **7-bit key digits, 12-bit base digits** | 988 | 891 | 1,372 | 40 MiB |
| 6-bit key digits | 975 | 914 | 1,505 | 25 MiB |
| 9-bit key digits | 988 | 975 | 1,917 | 118 MiB |
| 14-bit base digits | 925 | 831 | 1,420 | 51 MiB |
| 6-bit base digits | 1,150 | 1,131 | 1,579 | 36 MiB |
| SHA-512 from sha2, not eight lanes | 1,088 | 995 | 1,555 | |
| k reduced by dalek's `Scalar` | 1,050 | 992 | 1,794 | |
| An inversion for each group, forged or not | 1,125 | 1,084 | 1,474 | |

Each of these is a change of one constant or line, so none has a commit. Wider key tables gain nothing:
the additions saved are lost to cache misses. 6-bit key digits are about as fast and would be the first
thing to try if memory gets tight. Skipping the inversion counts most for a lone forgery: 2.5 µs against 3.8.

## Wrong guess: six steps of prefetch

The first version (69668bd) asked for entries 6 steps ahead, reckoning on 130 ns a miss. The profile had a
quarter of the samples of the loop on the eight loads that open a step. Misses behave more like 1 µs, probably
because each also walks two levels of page tables in a VM. It also missed the first steps of a small batch.

| Steps ahead | none | 6 | 12 | 20 | 30 |
| --- | --- | --- | --- | --- | --- |
| Batch 64, ns a check | 4,219 (one run) | 1,092 | 864 | 814 | 820 |

Prefetching into L2 was faster than into L1 in all eight paired runs at batch 64. The choice is 20 steps, into L2 (877517f).

## Check at once, or wait for a batch

Microseconds a check, one run at load 14 to 33, tables built.

| Batch | 1 | 2 | 3 | 4 | 8 | 16 | 32 | 64 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Forged, IFMA | 2.5 | 1.7 | 1.5 | 1.2 | 1.08 | 1.05 | 0.99 | 0.96 |
| Forged, AVX2 | 6.7 | 5.2 | 5.6 | 4.6 | 5.0 | 4.8 | 4.4 | 4.5 |
| Honest, IFMA, with a new key each 1,300 | 4.1 | | | | 1.5 | | | |
| Honest, AVX2, with a new key each 1,300 | 9.8 | | | | 7.1 | | | |

Check at once. At 53,000 checks a second, the worst case of one at a time takes 0.14 cores on IFMA
and 0.36 on AVX2. Waiting for eight would save 0.08 or 0.1 cores and hold the first packet of a set for
about 130 µs. Under more load the batches grow by themselves, as packets queue while the last batch is checked.

## How the verdicts are held

The tests build keys and nonces of small and mixed order, every unreduced y, S plus multiples of the order,
sums with the wrong sign of x, and every single flipped bit. They run on each path, at four budgets, before and
after tables exist. Scalars and sums that no hash would give go straight into the equation.

Seven faults were planted, one at a time, and each failed a test: no small-order test of R, or of A; the
small-order test without reducing y; no sign test; an unreduced R accepted; a key off the curve accepted; S reduced and not refused.

## Next

In the profile of 69668bd, working out addresses took a tenth of the table path and could move to vectors.
On AVX2, spills are a quarter of the instructions, and doubling (29 µs) is little better than the library.
