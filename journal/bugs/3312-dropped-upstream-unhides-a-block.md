# 3312: dropping an upstream brings back a block that its correction had hidden

Status: fixed

Found by a model testing the fix of [3305](3305-dropped-upstreams-leaders-stay.md).

**Trigger.** An observer logged a wrong key's block. The upstream that corrected that leader is replaced by one that lacks the slot. The wrong key's block is served again.

**Cause.** The start deletes that upstream's leaders, and a logged set whose slot has no known leader is served.

**Why that fix stays.** Without it, a dropped upstream's keys go on signing new blocks.

**Fix.** The start renames such an epoch's file to `N.revoked`. Its leaders admit nothing, and are given to no observer. They judge logged sets where no other leader is known, also for `log verify` and `slot`. The file counts against the store's limits, and goes when another epoch covers its slots or needs its room.

**Tests.** `dropped_upstream_unhides_wrong_block.py`, and `the_last_revoked_leaders_judge_the_log_until_others_take_their_slots_or_their_room`.

**Cost.** A new kind of file, which earlier releases skip. A true block that a dropped upstream's wrong leader hid stays hidden until a source names that slot's leader. No node can tell the two cases apart.
