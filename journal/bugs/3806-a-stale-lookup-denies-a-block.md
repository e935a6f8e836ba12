# 3806: a stale lookup denies a block that a member has

Status: fixed

It came with the fix of bug 3302. A model that tested that fix found it.

**How it showed.** One member hung. An observer was asked for a block that nobody had yet, and the caller gave up. Another member then got the block. Eight seconds later, a new call got `not_found`.

**Cause.** The upstream kept a lookup in vain for 15 s, for any later request. A request could also join a running lookup whose quick peers had answered long before.

**Fix.** A request does not say whether it repeats an earlier one, so each counts as a new caller's. If a lookup in vain began before the request came, all peers are asked again before the denial. Those that the lookup has already waited for in vain get 0.5 s, so the recheck fits into the request, which was [bug 4601](4601-a-recheck-misses-a-far-holder.md). An upstream that may depend on this node is asked only for its log, or a loop of observers would recheck without end.

**What is left.** No request lasts over 3 s. So a recheck that takes over 1.5 s stands, until 1 s after its end, for each asker that was waiting before it began. That takes over about 64 members, a slow peer or a queue for turns. A second caller on that same observer, for the same block, can then get answers that are as old as that recheck. Ending this needs a mark on a search's first request, which earlier builds don't send. That was not tried.

**Options not taken.** Keeping an outcome for only 1 s still lets a new caller join a running lookup. Asking only the peers that answered would pass over one that has come back since.

**Tests.** `a_denial_rests_on_answers_that_came_after_its_request`, and `stale_lookup_denies_block.py`, also with `wait=0`. `a_member_that_is_slower_than_any_request_does_not_keep_a_lookup_from_ending` checks that rechecks end.

**Cost.** A miss that outlasts one request, or that joins another asker's lookup, asks each peer at least once more. Rechecks take turns too, so vain calls stay at 128 a second at most. A miss in a cluster of hundreds thus takes twice as long.
