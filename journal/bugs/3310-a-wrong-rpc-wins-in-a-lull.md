# 3310: leaders that a wrong RPC gave in a lull stay in force

Status: fixed

Found by a model testing the fixes of bugs 3301 and 3306.

**How it showed.** `wrong_rpc_wins_in_a_lull.py`. The second of two RPCs misnamed a leader, and then no block came for 16 slots, or the node was down that long. It lost 16 of 75 later blocks, and blamed the sound RPC.

**Cause.** One reply replaces leaders in a lull. After the fix of bug 3301, the way back took every RPC, the wrong one too.

**What was tried (f730a580).** The node remembers the leaders under which blocks came before the lull. Once blocks come again, it asks each RPC at once, and one reply that names those leaders puts them back.

**Not taken.** Replacing nothing against an RPC that names the stored leaders would break RP8. A wrong RPC that answered first could then keep all blocks out for a whole epoch.

**Why the try failed.** A model testing it found four new ways in which a wrong RPC cost 16 of 75 blocks or had a wrong key's block delivered, so the whole commit was taken back. One came from this rule: a wrong RPC alone could undo a right correction.

**Fix.** [One rule](../who-may-replace-leaders.md) ranks the RPCs' stored words. In a lull, a lesser word is only tried, and only if it could explain the lull or the better RPCs are silent. The best word comes back with one reply. `status` no longer implies that the RPC which differs is the wrong one.

**Tests.** The script, the seeded test of the rule, and the case that the first try broke: `way_back_to_wrong_leaders.py`. Before the fix, the script without options failed one run of two, and with `restart=1` both.

**Cost.** If the best RPC is wholly wrong and few leaders are heard, the right leaders get 4 s of each minute to bring a block. Until an epoch's first block has come, a wholly wrong lesser RPC can cost the blocks of one trial, which is 1 to 4 s.
