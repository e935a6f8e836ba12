# Erasure code: Lagrange's formula, with no matrix and no cache

Every set is re-encoded in full, and nearly every set has a new loss pattern. `reed-solomon-erasure`
builds a matrix for each of the 4,489 shapes and inverts one for each pattern. Caching either is memory
that a leader or the network controls, and not caching is slow.

The code is plain interpolation, so the coefficients have a closed form, and it factors: divide each
known shard by one number, sum with the fixed divisors `x - i`, multiply each result by one number. The
inner loop then reads one static table, the first step doubles as the copy into aligned memory, and
encoding and decoding are one function. The library remains as the portable path's multiply and as the
reference: tests encode with its matrix and decode with ours.

`cargo bench -p keelway-fragment`, column "recover" (coding, 32 leaves, the tree and the image), for a
32:32 set with 10% lost, on a busy Zen 5 VM:

| Path | µs |
| --- | --- |
| portable: the library's table for each byte | 295 |
| AVX2: two shuffles for each vector | 33 |
| GFNI: one bit-matrix product for each vector | 13 to 19 |

GFNI's own multiplication is modulo `0x11b`, not `0x11d`, hence the bit matrices. The library's SIMD
feature needs a C compiler, so it was not used.

Taking two known shards in each turn of the loop lets AVX-512 add three vectors at once: 20.4 and 20.8
became 20.3 and 19.9 in paired runs at load 38, which is barely above the noise. On AVX2 it was slower,
47.8 and 47.4 against 52.1 and 50.8, so it is a property of the vector type.

Coding is now 6 to 7% of the core's samples. An FFT or Karatsuba split could save only a part of that, and
was not built. One was built later: see [kernels-near-their-limits.md](kernels-near-their-limits.md).
