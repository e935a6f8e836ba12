# 3031: ended subscriptions make a start forget the consumer that is furthest behind

Status: fixed

Found by a model testing the fix of [2010](2010-catching-up-trims-unread-events.md), at f0ee7a1c.

**Trigger.** 64 subscriptions have come and gone, one consumer is far behind, and the node restarts.

**How it showed.** That consumer got `too_old` 4 s after the start.

**Cause.** The node remembers 64 places, and forgot the one that it had noted first. A start notes them oldest first, and since that fix there can be more than 64.

**Fix.** It forgets the place that lies closest after another, and never the oldest.

**Tests.** `many_calls_that_come_and_go_push_out_no_place_that_is_far_from_the_others`, and `many_places_push_out_far_one.py`.

**Withdrawn in 0.8.** The node no longer keeps anything for a subscriber, and [the log trims whoever is reading](../the-log-trims-whoever-is-reading.md). The code and tests that did so are gone.
