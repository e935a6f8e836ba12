# 801: catching up trims past a consumer that is reading

Status: fixed

**Trigger and how it showed.** The script of [415](415-catching-up-outruns-a-consumer.md) with `late=3`, on busy cores. In 3 of 14 runs the consumer resumed, read about 15 blocks, and got `too_old`.

**Cause.** A subscription gave as its place the segment that it would *list* next. Listing runs up to 640 records ahead of what is sent, which is all of a small log. So the first batch
lifted the protection, and catching up raced the consumer. No release has places.

**Fix.** The place is that of the first record that the subscription has yet to take.

**Test.** `a_subscription_outlasts_every_trim_below_the_segment_that_it_needs`, which fails without the fix.

**Script.** With the fix, no consumer was overtaken while it read, in 66 runs. The script's consumer is less than a segment from the trim, though. If its sender stalls and skips about ten slots,
the log's own records fill that segment, at the latest in the restart, and the consumer gets `too_old` with no new block ("lacks 52"). That failed 5 of 14 runs on stalling cores, and 14 of 16 with slots skipped on purpose.

**Withdrawn in 0.8.** The node no longer keeps anything for a subscriber, and [the log trims whoever is reading](../the-log-trims-whoever-is-reading.md). The code and tests that did so are gone.
