# 3301: a second RPC's wrong reply replaces right leaders while blocks come

Status: fixed

Found by a model testing the fixes of the tip, epochs and observers.

**How it showed.** `wrong_rpc_undoes_right_leaders.py forge=1`. The second of two RPCs began to misname a leader who had had no turn yet. The node delivered the wrong key's block, lost 15 of 95 true ones, and gave no `rpc` warning.

**Cause.** The fix of bug 2210 let any one reply replace leaders while blocks come. The two RPCs overwrote each other, until a fragment of the wrong key barred the way back.

**Fix.** While blocks come, a reply that differs makes the node ask every RPC again, and all must name the same leaders. One that is silent or on another chain is passed over only if it is later in the setting than the one that differs. Otherwise the stored leaders stay, and `status` names the RPC that differs.

**Not taken.** Letting the first RPC win would give the same wrong block when the first is the wrong one.

**Tests.** `one_of_two_rpcs_replaces_no_leader_while_blocks_come`, with each RPC as the wrong one, and the script.

**Cost.** Each reply that differs costs a schedule and a list of nodes from every RPC. If a wrong RPC was the first to answer, its leaders stay while blocks come, until it is mended or removed. They also stay while the first RPC in the setting is down.

**What is left.** While no block near the tip has come, one reply still replaces the current leaders, as RP8 promises. Where few leaders are heard, that is so between their turns.

**A wrong guess.** Two waits had been loosened to `first_slot <= 96` and `epochs.len() >= 3`, and we put back `== 96` and `== 3`. Those held only for a moment, since the node goes on to get each epoch that its window reaches. The waits are now for `== 0` and `== 5`.
