# 301: a running fill forgets missing blocks

Status: fixed

**Found by** a model testing the newest fixes, on real processes. The fix of [213](213-fill-starves-behind-skipped-slots.md) caused it, and 0.5.0 does not have it.

**How it showed.** Blocks 1040 to 1044 were only on a member that was down, a fork passed over them, and over 96 later slots were skipped. When the holder came back, the fill gave 1044 and never the other four.
In an outage with 600 missing runs of two blocks, 89 of 1,200 blocks never came. History gave them all.

**Cause.** A look took any block's link as a verdict, and moved the slots under it to the unlikely ones. Those had room for 96 runs, and unasked ones for 512, in memory as in the cursor. The lowest were dropped, though History had never judged them.

**Fix.** The cursor's bounds now apply only to the cursor. A running fill keeps 32,768 runs of each kind, as it did of missing ones. So a wrong guess about a slot can only delay its block.
Each call for unlikely slots takes 144 older runs along, in turn, which still makes one request to each peer.

The guess decides what a resumed fill remembers, so it is more careful too. A link counts only if it passes over no block that the fill knows of. When a block names a parent that was not found, the unlikely runs in the 64 slots below it count as missing until History judges them.

To ignore links again would bring back a call, and 64 blocks read, for each skipped slot. To want any parent of a given block again needs the same memory, since the fill must know that the consumer lacks it. It also misses the ancestors of a block that is lost for good.

**Tests.** `blocks_that_a_fork_passes_over_come_when_their_holder_is_back_also_after_a_resume`, `a_running_fill_forgets_no_slot_of_an_outage_with_many_missing_runs` and `a_running_fill_asks_on_for_a_fork_that_nothing_names_under_many_skipped_slots` all failed before the fix.
The finder's two scripts pass, and so does that of [128](128-fill-downloads-for-ever.md).

**Cost.** Up to about 2 MB more in a client, and a call for each skipped slot just below a missing parent. The cursor is unchanged, so a fill that resumes still knows only its highest runs.
