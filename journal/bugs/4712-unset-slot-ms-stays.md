# 4712: a removed `slot-ms` stays while the first upstream is down

Status: fixed

Found by a model testing the fix of [4706](4706-observer-ignores-reloaded-slot-ms.md).

**How it showed.** An observer started with `slot-ms = 800` and two upstreams of 400 ms, of which the first never answered. The setting was taken out. The reload exited with 0, and 800 ms stayed.

**Cause.** The node began with the operator's lengths as those of its upstreams. They counted as the first upstream's, which the second may not replace.

**Fix.** It begins with what a restart without the setting has: the stored lengths of its upstreams, or else the default.

**Cost.** A start reads one more small file.

**Tests.** `unset_slot_ms_stays.py`.
