# 12103: a long outage of one seat leaves a silent hole on a log that trims

Status: fixed

Found by a model testing several proposers.

**Trigger.** The node hears nothing of one seat for 65,535 slots longer than its log lasts.

**How it showed.** Of 5,400 missed ancestors, about 1,300 were named by no event, for a subscriber that was connected throughout.

**Cause.** The log fills in its narrowest holes once no block that it can still get could name them. But a missed block can, and one seat's outage is the narrowest hole of each round. The search for missed ancestors then stopped at the filled holes.

**Fix.** A checkpoint shows below which slot the log may have filled holes, whether for a trim or for a page. If a logged gap on a chain with seats reaches that slot, each consumer gets a `gap` with `maybe_had` for all of its slots below.

**Not chosen.** Logging that gap would need a new kind of record, since it may name delivered slots. Keeping the holes would let an empty seat grow each checkpoint for ever.

**Test.** `an_outage_that_outlasts_what_the_log_remembers_is_named_in_doubt`.

**Cost.** The gap is wide, and a fill leaves it alone, so the consumer asks History for what it lacks of it. No format changes.
