# 3601: after a trim, a logged `late` loses its number

Status: fixed

Found by the simulator, in 12 of its first 4,000 seeds. No release has it.

**How it showed.** A subscriber that had missed nothing got event 100 after event 98, and then the `late` with `seq` 0. That breaks promise E1.

**Cause.** The fix of [bug 3028](3028-late-for-a-trimmed-block.md) put off every `late` of a slot that was not closed where the log begins. It was meant for a `block` that a subscription turns into a `late`, but it also caught the log's own `late` events, whose sets come just before them.

**Fix.** Only a `block` is put off.

**Not chosen.** To leave out a logged `late` whose first sets a later trim has taken would still skip a number. The consumer also needs its id to get the block from peers.

**Tests.** `a_logged_late_keeps_its_number_though_its_slot_began_before_a_trim`, and `late_loses_its_number.py`.

**Cost.** None.
