# 4123: after an upgrade, a wrong second RPC beats a sound first one

Status: fixed

Found by a model testing [the rule for RPCs that disagree](../who-may-replace-leaders.md).

**How it showed.** `upgrade_blames_first_rpc.py`. 6c29d806 had stored the second RPC's wrong leaders. After the upgrade the first corrected them, and the second undid that. The node gave the wrong key's block, and lost 11 of 64.

**Cause.** The leaders in an older file count as the first RPC's word. Its real first word then counted as a change, and lost the tie.

**Fix.** That word is marked as assumed, and the RPC's first reply replaces it without blame.

**Cost.** A first RPC that is wrong at the upgrade now wins against one other, as it does on a new folder. The node can't tell the two cases apart.

**Tests.** The script, which failed before, and `an_rpcs_first_word_is_no_change_from_an_assumed_one`.
