# 5504: a spare with an old takeover never joins after a rotation

Status: fixed

Found by a model testing the operator's tools.

**How it showed.** Without a peer list, a spare took over and died. The primary took the place back and rotated its key. Epochs later the spare started with the retired key, was refused, and got no block until a second start.

**Cause.** The stored key was judged once, by the stakes in the folder, which were as old as the takeover.

**Fix.** A node that started with a stored key looks again each second. If that key is no member's, its primary has stake ([bug 5515](5515-unstaked-epochs-undo-takeover.md)) and the node has not caught up, it goes on with its configured key. By then it is a spare and has erased the stored key, so a restart would do the same.

**Not chosen.** To switch while the node is ready would cut off a spare whose primary admits only the old key. A key from a `set-identity` of this run is left alone, since the operator chose it. A configured key that is a member's is not taken either, as that would be a takeover.

**Cost.** Such a spare joins up to a second after it has the new stakes. Its primary must still admit its own key, as after any later restart.

**What it missed.** A spare that had caught up before it was refused: [bug 5514](5514-caught-up-spare-keeps-retired-key.md).

**Tests.** `old_spare_keeps_retired_key.py`.
