# 3030: an ancestor that the log has no room for comes with wrong bytes

Status: fixed

Found by a model testing the fix of [2010](2010-catching-up-trims-unread-events.md), at f0ee7a1c. It was in no release.

**Trigger.** A subscriber's place is near the trim, the node restarts after an outage, and a local client calls `Follow`.

**How it showed.** 21 of 21 ancestors came with their true ids and no error, but their ranges held signatures and headers too.

**Cause.** To save a second fetch, the fix finished a draft that was made for the log as one for a caller. Such a draft keeps the sets' images. The fix's test counted blocks, and never looked at their bytes.

**Fix.** The room is checked before the fetch. If it has run out by the end, the block is fetched again for the caller. `Draft::finish` now refuses a draft for the log.

**Tests.** `a_followers_ancestors_trim_no_place_of_a_subscriber_that_was_up_to_date` compares the bytes. The script is `unlogged_ancestor_has_wrong_bytes.py`.
