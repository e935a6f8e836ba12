# 3203: a spare or an observer has "caught up" with a source that is catching up

Status: fixed

Found by a model checking a record of clients' requests, at 4fbcbcee.

**Trigger.** It restarts together with its member, on a slow link.

**How it showed.** It was ready with 6 to 11 of the window's 40 blocks. An unforced `set-identity` succeeded, and the new member was ready with 1 or 2.

**Cause.** A peer that says "catching up" counted as holding nothing. Members need that to start all at once, but no member waits for a spare or an observer. The same answer from a source that only lags also wiped out what it owed.

**Fix.** While a spare or an observer catches up, each source must first list its blocks of one slot, which only a node that has caught up does. Until then its offers are fetched, but it counts as a peer that has failed. So two observers that name each other don't wait for each other once a third source serves. Of a source that has caught up, it takes two warnings in a row to mean that it has nothing to give.

**What would not do.** To go by the answers to polls. A source that is catching up offers its own host's blocks as if they were all. One that lags and has nothing new always says "catching up", so its spare would refuse consumers for as long as the lag lasts.

**Tests.** `a_spare_catches_up_only_with_a_primary_that_has` and `a_spare_catches_up_with_all_that_a_lagging_primary_has` fail without the fix. `an_observer_does_not_wait_for_a_second_upstream_that_is_catching_up` guards the other side. The script is `ready_behind_unready_source.py`.

**Cost.** One more small call with each poll until the source has caught up. Meanwhile the spare or observer refuses consumers, and a takeover needs `--force`. The protocol is unchanged.
