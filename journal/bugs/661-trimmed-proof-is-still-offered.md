# 661: a trimmed proof is still offered after a start

Status: fixed

**Found by** the test of [bug 660](660-follow-gives-ranges-of-a-trimmed-conflict.md), which at first passed without its fix. It was not shown on real processes.

**How it showed.** A new archive listed a slot's proof, and reading that proof failed as trimmed.

**Cause.** Since [bug 380](380-proof-of-an-old-open-slot-stays.md), a checkpoint keeps the place of the proof that abandoned a slot. The archive copied it into the slot's index while it read the log, and only then forgot what had been trimmed.

**Fix.** It forgets first.

**Test.** `a_conflicted_slot_gives_no_range_once_its_ending_is_trimmed` fails without the fix.
