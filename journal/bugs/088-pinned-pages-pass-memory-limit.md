# 88: a liar's pinned pages pass `memory-limit`

Status: fixed

Found by a model testing full load.

**Trigger.** A lying leader leaves one fragment in each page of the pool.

**How it showed.** The process passes `memory-limit` by up to a fifth.

The script gave a peak of 529 MiB of 512 here. That is only 3% over, and the rest of the peak is the allocator's, so we take that to be why some runs did not show it.

**Cause.** A page goes back only when all 128 of its cells are free, but sets were charged by the cell. With 6 MiB of sets in 400 MiB of pages, the pool still had its whole reserved part, and the rows grew on top.

**Fix.** The node counts the idle cells in pages of fragments, and takes them from the reserved part. What the process leaves free still counts, so nothing is dropped until the memory is needed.
Only old sets are dropped for it, since young ones can use the idle cells. Small recovered sets no longer share those pages, because the owner can't drop what the log's cache holds.

| Other options | Why not |
| --- | --- |
| Shrink the whole pool by the idle cells | A liar could take it to nothing, and young honest sets would be dropped. |
| Give idle cells back with `madvise` | A fragment can still keep two system pages, which is five times its charge. |
| Move the fragments together | The sequencer's witnesses keep pages too, and another thread owns them. |

**Tests.** `old_sets_that_pin_pages_go_once_the_process_needs_them_and_young_sets_stay`, which fails with its planted fault, and `only_fragments_keep_a_page_of_fragments_and_its_idle_cells_are_counted`.
The script now peaks at 479 MiB.

**Cost.** While a liar's pages are held, the node measures its memory every 5 ms, even if it is idle.
