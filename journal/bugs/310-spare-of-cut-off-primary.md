# 310: spare of cut off primary

Status: fixed

**Found by** a model testing upgrades and the operator's tools, on real processes of 38d7eb0.

**Trigger.** A spare's primary is cut off.

**How it shows.** For 3.5 s the spare stays ready, and says `not_found` for blocks that members hold.

## The tester's record

- Got: the spare is ready, History names a `not_found` gap over blocks that three members hold, and fetch says not found; 7.6 s after the cut in all. The primary itself says `catching_up` (control).
- Right: consuming.md "a spare whose primary is not ready names no gap"; CHANGELOG "a spare's cut-off primary makes no answer false". 7 of 7 runs, also with a primary of 0.5.0.
- Cause: repair/src/contact.rs `note_answer`: `polls_in_doubt` only stops the spare's own 4 s timer, which then runs after the primary's. Fix: count as cut off at once while `polls_in_doubt > 0`.

## Fix

A spare is not ready from its primary's first warning until two polls in a row have been served. Only the primary's answers count for that, and only while the node is a spare.

## Tests

`a_spare_is_not_ready_from_its_primarys_first_warning` failed before the fix. The script `spare_of_cut_off_primary` passes on real processes.

## Cost

A primary that is unready for a moment, as after a quick restart, now makes its spare unready for that moment too. The spare learns of it at its next poll.
