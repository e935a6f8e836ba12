# 5113: the join of a split block forwards its sets again

Status: fixed

Found by a model testing the fix of bug 4613, which bred it.

**How it showed.** A leader was changed and changed back in mid-block, with one clean restart. 32 of 96 fragments reached `forward-to` twice, which breaks P4.

**Cause.** The join logged the earlier sets as repaired, so they were owed to `forward-to`. Only relay marks held them back, and a restart loses those.

**Fix.** A set from the node's own log is not logged as repaired. Its first record has dealt with forwarding.

**Cost.** A repaired set that was still owed when its leader changed counts as lost to `forward-to`, as before that fix.

**Test.** `leader_changed_and_back.py judge=join`, which failed before.
