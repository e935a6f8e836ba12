# 13403: after a schedule's correction, the wrong key's block is named as the newest

Status: fixed

A model testing [the new rule](../evidence.md) found it. The stall was new with that rule, and the wrong parent was not.

**How it showed.** Peers went on naming a block that the true leader had not signed, so nobody could lead. If the block had left the window, the node offered it as the parent.

**Cause.** The newest block came from the log's index, which does not say who signed it.

**Fix.** The search for the newest block checks the signer, for lists and for parents alike. Each choice of a parent now reads one set.

**Test.** `corrected_schedule_stops_leading.py`.
