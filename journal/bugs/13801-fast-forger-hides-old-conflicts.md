# 13801: a fast forger can hide a conflict in an old slot

Status: open

It is what the fix of [bug 11037](11037-forger-hides-equivocations.md) left, and was found by the model that made that fix.

**Trigger.** One fragment of a second version comes for a slot that is closed or has left the window. Meanwhile a forger sends more packets of such slots than a third of a core can check, aimed at that slot or spread over many.

**How it shows.** With AVX2, 100,000 forgeries a second hid 9 of 20 equivocations, and 20,000 hid none. The node used half of a core, and said no `overload`.

**Cause.** The checks in `conflicts/old_packets.rs` rest twice as long as they work, even if cores are idle, and far longer while the workers are behind. What overflows is already counted as `too_old`. By reading, replays of more slots than the archive's index holds use up that time at a lower rate, since each costs a search of the log.

**A fix to try.** Park these packets in the unverified queue at the lowest rank, so that idle cores check them, and overflow counts as turned away. A loop's repeats of old blocks must not then pass for an overload.

**Test.** `fast_forger_hides_old_conflicts.py`.
