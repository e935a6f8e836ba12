# 324: catching up trims the older sets of a slot that it has just completed

Status: fixed

**Found by** a model testing the core. It is [bug 57](057-catching-up-trims-own-log.md) by another route.

**How it showed.** A slot lacked its first set at a stop, and its other sets lay half a log back. Catching up completed it, and trimmed those sets before any consumer was let in. A consumer that had read everything got `too_old`.

**Cause.** The 5/8 of the log at which consumers are let in were counted from the start of the run. A new `range` can need a set from long before that.

**Fix.** The count begins at the oldest set that a range of this run names. Counting from each slot that is open at the start was not chosen: one unfinished old slot would let consumers in early at every start.

**Test.** `an_old_set_counts_as_unread_once_catching_up_has_given_its_range` failed without the fix.

**Cost.** One lock for each commit, and a look at its records until consumers are let in.

**Withdrawn in 0.8.** The node no longer keeps anything for a subscriber, and [the log trims whoever is reading](../the-log-trims-whoever-is-reading.md). The code and tests that did so are gone.
