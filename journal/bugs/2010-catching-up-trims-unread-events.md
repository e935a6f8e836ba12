# 2010: catching up trims what a consumer has not read

Status: fixed

Found by a model following the journal's leads, at 6c29d806. It is what was left of [415](415-catching-up-outruns-a-consumer.md).

**Trigger.** A member is down for longer than its log lasts. One consumer comes back at once, and another 20 s after the start.

**How it showed.** The second got `too_old`, though a start promises to spare its place for 30 s. The first fix of [994](994-absent-subscriber-delays-catching-up.md) had also cut that to 6 s.

**Causes.**

1. Only the places of consumers that were far behind were stored. The other consumer renewed the fill's budget, so the fill could wrap the whole log.
2. A follower's ancestors were logged with no regard for any place.
3. The distance to the trim was counted in segments of the usual size. In a small log, one commit can be larger than a segment.

**Fix.** Every place is stored. The distance is counted in the sizes of the files, as the trim counts it. Catching up and ancestors both go by that one figure, and an ancestor that has no room is given unlogged.
The time is 30 s again, at the cost that bug 994 describes. The first form of this fix bred bugs [3030](3030-unlogged-ancestor-has-wrong-bytes.md) and [3031](3031-many-places-push-out-the-far-one.md).

**Cost.** A small synced write whenever a subscriber moves to another segment, at most once a second.

**Tests.** `a_followers_ancestors_trim_no_place_of_a_subscriber_that_was_up_to_date` fails if ancestors ignore the room. `start_trims_consumers_place.py` has a run for each cause.

**Withdrawn in 0.8.** The node no longer keeps anything for a subscriber, and [the log trims whoever is reading](../the-log-trims-whoever-is-reading.md). The code and tests that did so are gone.
