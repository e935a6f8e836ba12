# 3309: a silent RPC bars the correction of a wrong leader

Status: open

Found by a model testing the fixes of bugs 3301 and 3306.

**How it showed.** `silent_rpc_bars_correction.py`. One of two RPCs misnamed a leader for 2 s, and the other was down or hung throughout. The node lost 16 of 85 blocks, or lost 15 and delivered the wrong key's block.

**Cause.** The fix of bug 3301 asks every RPC. A dead one that came earlier in the setting counted as a no, and a hung one held up the verdict for 30 s.

**Fix of that case.** An RPC that gave or confirmed an epoch may correct it without a silent one that never did. An RPC whose polls fail is awaited for only 2 s.

**Not taken.** Passing over every silent RPC would let a wrong second RPC replace right leaders whenever the first one restarts.

**Tests.** The script, with `how=down` and `how=hung`.

**Cost.** An RPC whose polls fail, and that takes over 2 s to answer, counts as silent.

**What is left.** An earlier RPC that confirmed the stored leaders still bars a change while it is down. The node can't tell that from bug 3301. Who gave an epoch is not stored, so after a restart an earlier RPC that is down bars it too: `restart=1` loses 16 of 85 blocks, and lost none before the fix of bug 3301. Storing the givers with the epoch is still to be tried.
