# 4802: `forward-to` misses fragments after a pause

Status: fixed

Found by a model testing the clients.

**How it showed.** A member was paused for 2.5 s while it passed blocks on. 768 to 1,536 fragments never went, and the lone node behind it lacked one or two blocks.

**Cause.** The relay dropped what had waited for 2 s, since members have asked for repair by then. A `forward-to` address can't ask.

**Fix.** Such a fragment still goes to spares and `forward-to`, and to no member. The queue's length stays bounded.

**Cost.** They can get a fragment that is over 2 s old.

**What failed.** The first script paused the member at random, and on two cores never met a queue. The present one keeps the queue full with duty on a small upload.

**Tests.** `what_a_pause_has_aged_still_goes_to_forward_to_and_to_no_member`, and `backlog_lost_on_forwarding.py how=pause`.
