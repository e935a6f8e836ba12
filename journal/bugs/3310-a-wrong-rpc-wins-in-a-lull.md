# 3310: leaders that a wrong RPC gave in a lull stay in force

Status: open

Found by a model testing the fixes of bugs 3301 and 3306.

**How it showed.** `wrong_rpc_wins_in_a_lull.py`. The second of two RPCs misnamed a leader, and then no block came for 16 slots, or the node was down that long. It lost 16 of 75 later blocks, and blamed the sound RPC.

**Cause.** One reply replaces leaders in a lull. After the fix of bug 3301, the way back took every RPC, the wrong one too.

**Fix of that case.** The node remembers the leaders under which blocks came before the lull. Once blocks come again, it asks each RPC at once, and one reply that names those leaders puts them back.

**Not taken.** Replacing nothing against an RPC that names the stored leaders would break RP8. A wrong RPC that answered first could then keep all blocks out for a whole epoch.

**Tests.** The script, with and without `restart=1`.

**Cost.** After such a lull, the waits between calls for the leaders begin anew. If the old leaders were the wrong ones, one RPC that names them again puts them back too.

**What is left.** During the lull the last reply still wins, as RP8 promises, and a fragment that the wrong key signs then bars the way back. A restart after the replacement forgets the old leaders, so the wrong ones are put back: `forget=1 lull=24` loses 16 of 75 blocks. This fix made that case worse, since the last reply won before, and our one run lost none. It stays because the case that it ends takes only a lull or a restart, and not both. Storing the old leaders with the epoch is still to be tried.
