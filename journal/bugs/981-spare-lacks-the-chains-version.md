# 981: a spare never gets the chain's version of a block that its primary did not log

Status: fixed

**Found by** a model's [record check](../record-check-of-0.7.md), with a spare beside equivocating leaders.

**How it showed.** The primary's followers got the chain's version as an ancestor. The spare's got `missing` for good, in 5 and 7 slots of two runs.
So one equivocation stopped the validator beside a spare until it took over. The manual named the cause as a limit of fetching.

**Cause.** As in [bug 920](920-observer-lacks-the-chains-version.md), whose fix covered only observers. A spare calls only its primary, which answered from its log.

**Fix.** A primary looks those sets up for its spares too, after it has asked its other spares. A demoted primary counts as a spare.

**What stays.** A primary of 0.6.0 does not do so.

**Test.** `spares_get_a_version_that_their_primary_has_not_logged`. On real processes, `record_check.py seed=31 spare=1 only=split,cut,kill seconds=40` failed before the fix.
