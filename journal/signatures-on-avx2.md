# Ed25519 on AVX2 with floats

## The problem

A flood of 500,000 forgeries a second lost honest blocks on four AVX2 cores. A check took 4.3 µs there, and 1.3 µs with IFMA.
One point addition was 3,200 inlined instructions, which is more than many CPUs keep decoded. A throwaway prototype had
saved 0.25 cores with one shared multiplication in assembly. The kernel had to be Rust.

Figures are nanoseconds a check from `cargo bench -p keelway-signature -- avx2`, with forgeries that name any of 167 leaders.
They come from one core of a Zen 4 VM with builds on its other cores. Runs of one binary differed by up to a tenth, and by 40% in the
busiest spell, so each row is the least of one to three runs.

## Options

| Multiplication | Forged, 64 at a time | Forged, alone | Honest, alone | No key tables |
| --- | --- | --- | --- | --- |
| Version 0.3.0: ten limbs, 32-bit integer products | 4,294 | 8,432 | 10,255 | 27,113 |
| Five limbs, float products, unrolled by rows | 4,283 | 6,617 | 8,228 | 16,322 |
| The same by columns, with an aligned stack | 3,403 | 6,404 | 7,995 | 16,648 |
| By columns, in one shared function | 4,154 | 6,533 | 8,110 | 20,518 |
| By rows, unrolled, with a test of the count after each row | 2,732 | 4,603 | 6,221 | 13,389 |
| By rows in a loop, with a squaring of its own | 2,853 | 4,632 | 6,127 | 13,645 |
| **By rows in a loop, which also squares** | 2,949 | 4,828 | 6,364 | 15,736 |

The options that were not kept differ in a few lines and have no commit. The loop was chosen over the fastest row because it is a fifth of
the code and does not depend on how the compiler unrolls. A separate squaring gained about 3% with tables, and was not worth 40 lines.

A fused multiply-add gives either half of a 102-bit product exactly, so 25 products of five operations replace 100 of two. Both
backends now have five limbs of 51 bits, and share the carry.

In `keelway bench core` on AVX2, with the rebuilt workers as well, a forged packet went from 6,589–8,459 ns to 4,652–4,967, and a packet of full load
from 2,323–2,656 to 1,824–1,881. Those are three alternating pairs against version 0.3.0, on the same busy machine.

## Wrong guesses

The first float version was no faster with tables, though it has a third fewer operations. The profile showed two causes.

- **The stack was not aligned.** The compiler aligns a frame only if it holds an aligned variable, and spilled registers don't count. Three
  spills straddled a page and took 26% of the samples. Version 0.3.0 had the same fault in its table sums, on both backends, and its cost
  depended on the caller's stack. Aligning alone took its AVX2 check from 6,029 to 4,802 ns in one pair of runs in the busy spell, and left IFMA the same.
- **The compiler sums last.** It moves a chain of integer additions to where its result is used, and so spilled all 50 halves of a product.
  Only a real loop, or a branch, keeps each sum beside its product.

## Next

Granger and Scott's identity needs 15 products in place of 25, for about a tenth fewer operations. Its signed products overflow the
floats' exact range unless limbs are strictly below 2^51, which one round of carries does not give. A base table of 6 MiB would save 8 of the 57
additions, at a cost in memory that a small node can't pay.
