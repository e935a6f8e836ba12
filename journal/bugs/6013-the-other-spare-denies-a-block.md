# 6013: after a takeover, the member's other spare denies a block

Status: fixed

Found by a model that tested the fix of [bug 6107](6107-fetch-during-a-takeover-says-not-found.md).

**How it showed.** One of two spares took over. For a fraction of a second, the other said `not_found` of a block that a member held, in 4 of 4 runs.

**Cause.** It still asked the replaced node, which no longer looked blocks up for it. That node's empty answer from its own log passed for the whole cluster's.

**Fix.** A node that is not the primary of a spare that asks tells it not to wait, as one that is cut off does.

**Cost.** Those fetches get an error that can be retried.

**What remains.** From reading, a spare that has the member's own key can't be told from the member here, and is answered as before. A spare of a primary on 6c29d806 also denies such blocks, with or without this fix.

**Test.** `other_spare_denies_block.py`.
