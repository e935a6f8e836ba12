# 4402: a stall of the disk takes a node past `memory-limit` once a liar has filled it

Status: fixed

Found by a model that ran the benchmark of bug [993](993-dropped-sets-raise-a-liars-share.md) on a busy disk.

**How it showed.** One run of `churn:9` met a stall of 1 s, and its node took 374 MiB of 256. In the script, a liar's unfinished sets fill the memory, and the disk hangs for a second's worth of full load.

**Cause.** Recovered sets wait for the disk in the heap, and old sets are dropped to make room. But a dropped set's witnesses keep its pages until the drop is logged. The reports' limit took no account of that, so the heap grew and no page went back.
That is by reading and by the fix's effect. The run with 374 MiB was not traced, and did not come again.

**The margin.** Sets borrow only up to an eighth below the limit, where it was a sixteenth. The script then peaked at 487 and 492 MiB of 512.

**The first fix (a41373b3)** lost honest blocks, which is [bug 4403](4403-short-stall-beside-a-liar-loses-blocks.md), and was taken out. While the process is full because of idle cells, recovered sets got only a sixteenth of their room, or 6 MiB. Further sets waited as fragments, which used those cells.

| Peak in MiB, one run each | Before | Idle cells come off the reports' limit | The first fix |
| --- | --- | --- | --- |
| Lying 8:8 sets, limit 512 | 534 | 528 | 481 |
| The same, limit 256 | 263 | 263 | 247 |
| Lying 16:16 sets, limit 256 | 273 | 248 | 242 |

**What failed.** The middle column. Cells become idle only as the reports grow, so that limit is met too late.
The first form also cut the smallest pools. `late_sets_at_least_memory.py own_k=4 sets=3000 rate=200000` then lost a block in 3 runs of 7, against 1 of 6 without any fix. So a reserved part of up to 64 MiB is left as it was, and may still pass the limit. That script then passed 6 runs of 6.
We also held back a ledger that runs ahead of the disk for early followers. With `early=1` the old node kept its limit in two runs, so that was left out.

The margin did not bound that growth. A model that tested it got 267 MiB of 256, 395 of 384, and 525 of 512 with `k=12 blocks=4`.

**Fix.** The pool counts every fragment, so only idle cells could take the process past it. Two things now end those.

- Before the sequencer gets a set's witnesses, they move to pages that hold only witnesses. The set uses the moved ones too, so it takes no more memory.
- A liar who shuffles its fragments has old and new sets share every page. So while the process is in its margin, and idle cells take a quarter of the reserved part, the owner moves fragments together.

| Peak in MiB, one run each | The margin | Witnesses apart | Packing too |
| --- | --- | --- | --- |
| `k=16`, limit 256 | 269 | 218 | |
| `k=16`, limit 384 | 384 | 318 | |
| `k=12 blocks=4`, limit 512 | 525 | 423 | |
| `k=8 shuffle=1`, limit 256 | | 253 | 224 |
| `k=6 blocks=4 shuffle=1`, limit 384 | | 409 | 356 |

**Tests.** `stall_passes_memory_limit.py`, and `neither_witnesses_nor_other_sets_keep_the_pages_of_sets_that_the_owner_has_let_go`.

**Cost.** At the default limit, the margin leaves incomplete sets 32 MiB less. Each claim copies up to two fragments under its shard's lock; a set that is recovered before its turn makes none.
Packing moves up to 4,096 fragments every 5 ms under the owner's lock. We did not time either.

**What stays.** Witnesses' pages are not packed, so the bound is measured and not proved. The closest runs had 380 to 383 MiB of 384, with shuffled 4:4 or 5:5 sets on two crowded cores. At the default limit, 4:4 sets gave 479.
Below the default limit, the liar and the stall together can have honest packets turned away, with `overload`, as before any fix. The contract promises a sync of 1 s only at the default limit.
