# 3311: an RPC's wrong spell before a turn costs blocks after it

Status: fixed

Found by a model testing the fixes of bugs 3301 and 3306.

**How it showed.** `right_next_epoch_replaced.py`. The only RPC misnamed the next epoch's leaders from 20 s to 2 s before the turn. The node lost 11 blocks.

**Cause.** The fix of bug 3306 let that spell replace right leaders, and the node next asked 4 s after the turn.

**What was tried (f730a580).** If an epoch's leaders were replaced before it began, the node asks for them at every poll within 24 slots of its turn.

**Why the try failed.** A model testing it found four new ways in which a wrong RPC cost 16 of 75 blocks or had a wrong key's block delivered, so the whole commit was taken back. This rule caused none of them, but missed an RPC that lags by 40 slots.

The fix of bug 3306 stays, since without it a short spell at any first fetch cost 12 blocks.

**Fix.** The epoch's [stored words](../who-may-replace-leaders.md#turns) show that an RPC has been wrong. The node then asks in every slot within 16 of the turn, by the RPC's slot or by the signed one. If the only RPC is still wrong at the turn, no node can know that.

**Tests.** The script, also with `lag=40`.

**Cost.** About 33 more schedules from each RPC for such an epoch, and one more for each slot that the RPC lags.
