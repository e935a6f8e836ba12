# 3312: dropping an upstream brings back a block that its correction had hidden

Status: open

Found by a model testing the fix of [3305](3305-dropped-upstreams-leaders-stay.md).

**Trigger.** An observer logged a wrong key's block. The upstream that corrected that leader is replaced by one that lacks the slot. The wrong key's block is served again.

**Cause, by reading.** The start deletes that upstream's leaders, and a logged set whose slot has no known leader is served.

**Why that fix stays.** Without it, a dropped upstream's keys go on signing new blocks.

**A fix to try.** Keep a revoked leader for checking what is logged, though it admits nothing new.

**Test.** `dropped_upstream_unhides_wrong_block.py`.
