# 88: a liar's pinned pages pass `memory-limit`

Status: open

Found by a model testing full load.

**Trigger.** A lying leader leaves one fragment in each page of the pool.

**How it showed.** The process passes `memory-limit` by up to a fifth.

**Cause, by reading.** A page goes back only when all 128 of its cells are free (fragment/src/pages.rs), but sets are charged by the cell.

**Proposed fix.** Count the pool by pages in use, or drop the oldest sets while the process is over its limit. Nobody has tried it yet.

**Test.** `pinned_pages_pass_memory_limit.py`, in testing/known-issues/scripts. CI runs it and expects it to fail.
