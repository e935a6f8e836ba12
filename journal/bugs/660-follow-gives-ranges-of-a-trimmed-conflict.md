# 660: Follow gives ranges of a slot whose conflict was trimmed

Status: fixed

**Found by** the simulator's seed 624, before any release had `Follow`.

**How it showed.** A follower got two ranges of one slot that named different parents.

**Cause.** A slot goes on logging sets after a conflict has abandoned it. A trim took the `conflict` and the `abandoned`, and left those later sets. The archive then showed no ending, which `Follow` took for an open slot whose sets had passed every check.

**Fix.** `Archive::is_open` also requires that the slot is not closed and has lost no record. `Follow` gives an unfinished version only of such a slot.

**Test.** `a_conflicted_slot_gives_no_range_once_its_ending_is_trimmed` fails without the fix.
