# 985: a `late` that was put off follows its slot's conflict

Status: fixed

Found by the simulator, as seed 41866 once [986](986-closed-slot-in-the-window-takes-no-proof.md) was fixed.

**Trigger.** A late block replaces a torn version, and a proof of that slot is logged afterwards. A consumer reads both before it comes to the log's end.

**How it showed.** The consumer got `conflict` and then `late`.

**Cause.** The `late` of a slot with a torn version is put off until the log's end. The look at it there took a slot with two versions for news, whatever the consumer had been told since.

**Fix.** That look gives no `late` once the consumer has passed a conflict that abandons the slot. It can still fetch the block by id, like any block of such a slot.

**Test.** `no_late_follows_the_conflict_of_a_block_that_replaced_a_torn_one` fails without the fix.
