# 5515: a stored key is dropped while its stake is only away

Status: fixed

Found by a model testing the fix of [bug 5504](5504-old-spare-keeps-retired-key.md), which caused it.

**How it showed.** A spare took over and rotated the key, so its `primary` named the old one. It stopped, and started while the validator was out of the active set. It dropped the key, and was a spare without blocks when the stake came back.

**Cause.** A key without stake passed for a retired one.

**Fix.** The node drops the key only if the member that it follows has stake at the tip.

**A wrong guess.** We first expected this of any promoted spare that had restarted, but that case passed. The list always has a line for `primary`, so a key that `primary` names never counts as unlisted. A node that has caught up keeps its key too.

**Cost.** A spare with a retired key keeps it until its primary has stake.

**Test.** `unstaked_epochs_undo_takeover.py rotated=1 start=254`.
