# 5516: a restart during epochs without stake undoes a takeover

Status: fixed

Found by a model looking for [bug 5515](5515-unstaked-epochs-undo-takeover.md). It is older than the fix that caused that one.

**How it shows.** Without a peer list, a spare takes over, and the validator then leaves the active set for six epochs. The node restarts in the third. When the stake is back, it is a spare of its dead primary and gets no block, which breaks V6. `status` has no check for this restart.

**Cause.** A start uses a stored key only if the stakes in the folder name it, and never looks again.

**Fix.** A key without stake counts as retired only if the primary has stake, as in bug 5515. A start now keeps the stored key while neither `primary` nor `identity` has stake. A running node keeps its takeover by the same rule. Before, one whose `primary` named its key from before a rotation became a spare when its stake went, and erased the key.

A node that does become another key's spare forgets its takeover. Otherwise it would claim its old key when that primary's stake went.

**Cost.** A spare with a retired key and an outdated `primary` starts with that key. It had no member to follow under its own key either.

**Test.** `unstaked_epochs_undo_takeover.py stop=254 start=254`, also with `rotated=1`.
