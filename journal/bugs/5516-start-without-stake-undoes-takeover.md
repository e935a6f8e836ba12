# 5516: a restart during epochs without stake undoes a takeover

Status: open

Found by a model looking for [bug 5515](5515-unstaked-epochs-undo-takeover.md). It is older than the fix that caused that one.

**How it shows.** Without a peer list, a spare takes over, and the validator then leaves the active set for six epochs. The node restarts in the third. When the stake is back, it is a spare of its dead primary and gets no block, which breaks V6. `status` has no check for this restart.

**Cause.** A start uses a stored key only if the stakes in the folder name it, and never looks again.

**Why it is open.** No fix was built. A start could keep the key while neither its primary nor its own key has stake. But that also brings a retired key back on each spare whose `primary` is out of date. And it would not help after a rotation, since a node whose `primary` names another key becomes a spare when its stake goes, and erases the stored key.

**Test.** `unstaked_epochs_undo_takeover.py stop=254 start=254`.
