# 3309: a silent RPC bars the correction of a wrong leader

Status: fixed

Found by a model testing the fixes of bugs 3301 and 3306.

**How it showed.** `silent_rpc_bars_correction.py`. One of two RPCs misnamed a leader for 2 s, and the other was down or hung throughout. The node lost 16 of 85 blocks, or lost 15 and delivered the wrong key's block.

**Cause.** The fix of bug 3301 asks every RPC. A dead one that came earlier in the setting counted as a no, and a hung one held up the verdict for 30 s.

**What was tried (f730a580).** An RPC that gave or confirmed an epoch may correct it without a silent one that never did. An RPC whose polls fail is awaited for only 2 s.

**Not taken.** Passing over every silent RPC would let a wrong second RPC replace right leaders whenever the first one restarts.

**Why the try failed.** A model testing it found four new ways in which a wrong RPC cost 16 of 75 blocks or had a wrong key's block delivered, so the whole commit was taken back. Three of those came from this rule: one failed poll silenced a sound RPC, or the only RPC's own correction, and a restart forgot who gave the epoch.

**Fix.** [One rule](../who-may-replace-leaders.md) goes by each RPC's last word, which is stored with the epoch. An RPC that never named the leaders has no say, and nobody waits for one.

**Tests.** The script, the seeded test of the rule, and the three cases that the first try broke: `failed_poll_ends_correction.py`, `one_failed_poll_silences_sound_rpc.py` and `second_rpc_passes_over_first.py`.

**Cost.** An epoch's file is written once more for each further RPC. Of two RPCs that have always differed, the first in the setting now wins, even if it answers last. If both were wrong and one dies, the other's correction needs a lull, a third RPC, or the dead one's removal.
