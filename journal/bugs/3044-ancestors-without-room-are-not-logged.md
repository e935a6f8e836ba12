# 3044: `Follow` gives a `block` that is not logged, to spare a subscriber's place

Status: fixed

Found by a model testing the fix of [2010](2010-catching-up-trims-unread-events.md), whose cost it was.

**How it showed.** A subscriber left off near the oldest part of a full log. After a restart, a follower got 12 ancestors, and after a kill the log had none of them. Their bytes were right.

**Cause.** To log them would trim events that the subscriber is promised. The contract lets a `block` go unlogged only if it is trimmed, conflicted or another version.

| Design | Verdict |
| --- | --- |
| Log them at once (6c29d806) | The subscriber loses events. That is bug 2010. |
| Give them unlogged (f0e872fd) | A `block` is not durable. That is this bug. |
| Keep them in a synced file beside the log | Not built. Fetched blocks count against `log-limit`. The script has 42 blocks to keep, and room for 37. |
| Hold them until there is room | Chosen. It costs only time, and no promise gives an ancestor a time. |

**Fix.** The node fetches the ancestor, and logs it once no place is in the way. An absent subscriber is in the way until 30 s after the start. A connected one gets 30 s to read on, and no more until it has been out of the way for as long.

**Cost.** A follower can wait 30 s for its ancestors, and gets `missing` meanwhile. A peer may trim the older ones in that time.

**Tests.** `idle_subscriber_makes_blocks_undurable.py` and `a_followers_ancestors_trim_no_place_of_a_subscriber_that_was_up_to_date`.
That script and `unlogged_ancestor_has_wrong_bytes.py` gave the blocks 25 s from the start, which only an unlogged block or a trimmed place could meet. Their 25 s now begin when the place's 30 s end.
