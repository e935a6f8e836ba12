# 3311: an RPC's wrong spell before a turn costs blocks after it

Status: open

Found by a model testing the fixes of bugs 3301 and 3306.

**How it showed.** `right_next_epoch_replaced.py`. The only RPC misnamed the next epoch's leaders from 20 s to 2 s before the turn. The node lost 11 blocks.

**Cause.** The fix of bug 3306 let that spell replace right leaders, and the node next asked 4 s after the turn.

**What was tried (f730a580).** If an epoch's leaders were replaced before it began, the node asks for them at every poll within 24 slots of its turn.

**Why the try failed.** A model testing it found four new ways in which a wrong RPC cost 16 of 75 blocks or had a wrong key's block delivered, so the whole commit was taken back. This rule caused none of them, but missed an RPC that lags by 40 slots.

The fix of bug 3306 stays, since without it a short spell at any first fetch cost 12 blocks.
