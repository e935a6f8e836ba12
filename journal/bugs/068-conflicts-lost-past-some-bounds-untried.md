# 68: conflicts are lost past some bounds

Status: fixed

It was a known limit of 0.5.0, found by a model reading the code.

**Trigger.** A lying leader passes the bounds on links, remnants or dropped roots.

**How it would show.** A conflict is not reported.

**Cause, by reading.** The node keeps a bounded number of links, remnants and roots of dropped sets. A rival of one that it has let go meets nothing to compare with.

**Shown.** `parent_root_past_its_bounds.py` shows two cases on a real node, with 1,100 blocks between a parent and its child. Both pass with 20.

**Fixed: a child of an old block.** The node kept the last 256 closed blocks that have a child, so a fork from an older one was never checked. The sequencer now hands such a child to the checks of [bug 141](141-conflict-goes-unreported-untried.md), which read the parent from the log.
`a_child_is_held_against_a_parent_that_only_the_log_still_knows` failed without that, and the script passes with `how=parent_first`.

**Fixed: a parent that comes after over 1,024 other waiting first sets.** Those that make way are [shelved](../shelves.md). When a block completes in a shelf's range of parents, the pool reads that shelf.
`a_parent_is_held_against_children_that_have_long_waited_for_it` fails without that, and the script passes with `how=child_first`.

The same mistake was in two more places, which no test shows. The queue of checks dropped those past 64, and now keeps their slots, whose first sets it reads from the log. Past 4,096 runs of reported slots, older ones counted as reported, and now the log is asked.

**Fixed: one root under two names, past 256 dropped sets in a slot.** Each dropped set's row has its root anyway. New roots are held against the rows of such slots in one sweep: at each tick, after 4,096 roots, and before a slot closes.
So the report is at most a tick late. The test is `one_root_under_two_names_is_reported_however_many_sets_were_dropped_before`.

An index of all roots was not built, since it would add a third to the memory of a liar's slot. The first try kept the new roots in a list, and the test of a slot's heap caught its 96 KiB. A flag in the row takes none.

**Fixed: a second version that comes once, after the window and before its unfinished slot ends.** The packet was held only against whole sets in the log, and the sequencer took such a proof only for a complete block. It is now also held against the slot's claims in memory.
The test is `a_second_version_that_comes_once_after_the_window_is_held_against_an_unfinished_slot`.
A packet is also no longer remembered as harmless if the log had no set to compare, which made another test hang now and then.

**Fixed later.** Sets that were dropped again and again kept only 16 further remnants in a slot. That is [bug 340](340-evidence-of-sets-dropped-twice-is-forgotten.md).

**What is left.** A check that waits for the pool is lost at a stop, unless the start reads its parent's record again. It reads the newest segment and those of the window.

**Cost.** A sweep reads 32 bytes for each set of the slots that have over 256 dropped ones, and only while a new set is incomplete. That is 29 MB if a third of the window's leaders do their worst. It was not timed.
