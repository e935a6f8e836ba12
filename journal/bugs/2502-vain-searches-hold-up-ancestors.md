# 2502: a few searches for blocks that nobody has hold up all of the validator's ancestors

Status: fixed

Found by a model testing followers.

**How it showed.** One member of four was silent, so a search in vain took 20 s. Three leaders had each made a parent up, or three remote readers lacked blocks that nobody kept. After 60 s the validator still lacked 38 of 40 ancestors that a live peer held.

**Cause.** There were two queues. A search kept one of the node's two turns while it only waited for the silent peer. And the follower's memory had room for one search, since the ports for remote clients were open, and the liars took that in turn.

**Fix.** A member's search gives up its turn once it has asked every peer. In the follower, the newest search makes way for a leader that has had no failure. The older ones go on, so a block that is slow to find is still found. A sole search is spared once its block has made way for 30 s. The first version never ended a sole search, on the guess that the liars held three places, and the script still failed. Version 0.7.0 already let a block that a near peer lists pass the node's queue. That passed the readers' case, and hid the second queue until the liars' case still failed.

**Test.** `searches_that_wait_for_a_silent_member_hold_no_turn`, `searches_in_vain_make_way_for_a_leader_that_has_had_no_failure_and_the_oldest_goes_on`, and `vain_searches_hold_up_ancestors.py` both ways.

**Cost.** A search that makes way begins anew later. An observer or a spare keeps its turn, since its upstream answers in order. There only a listed block passes the queue.
