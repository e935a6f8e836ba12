# 334: a fill with a slow reader can call a healthy node silent

Status: fixed

**Found by** a model reading the client. One try on real nodes did not show it, and a unit test does.

**Trigger.** The consumer takes over 2 s for a filled block, and the fill then subscribes again to report it.

**Cause.** The new subscription kept the old one's deadline, which had passed. So the client at once reported a silence, and left for another node if it had one.

**Fix.** A new subscription gets a new deadline.

**Test.** `a_new_subscription_is_not_blamed_for_the_time_that_the_consumer_took`, which failed before the fix.
