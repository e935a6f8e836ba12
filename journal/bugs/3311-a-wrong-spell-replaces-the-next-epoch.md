# 3311: an RPC's wrong spell before a turn costs blocks after it

Status: open

Found by a model testing the fixes of bugs 3301 and 3306.

**How it showed.** `right_next_epoch_replaced.py`. The only RPC misnamed the next epoch's leaders from 20 s to 2 s before the turn. The node lost 11 blocks.

**Cause.** The fix of bug 3306 let that spell replace right leaders, and the node next asked 4 s after the turn.

**Fix of that case.** If an epoch's leaders were replaced before it began, the node asks for them at every poll within 24 slots of its turn.

**Tests.** The script.

**Cost.** After such a replacement, up to 24 more schedules from each RPC on each side of the turn, even if the chain halts there.

**What is left.** A spell that lasts past the turn costs blocks until it ends, since the node can't tell which of its only RPC's answers is right. `before=-4` loses 5 blocks. It lost 11 without this fix, and none before the fix of bug 3306. That one stays, since there a short spell at any first fetch cost 12. A restart forgets the replacement.
