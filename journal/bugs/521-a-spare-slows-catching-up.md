# 521: a member with a spare catches up slowly, and drops relay duty

Status: fixed

Found by a model that ran four members of 0.6.0 at full load.

**Trigger.** A member that has a spare or `forward-to` is down for 30 s.

**How it showed.** It was current again after about 30 s, against 12 s without the spare. Its relay dropped up to 309,000 fragments meanwhile.

**Cause.** The spare wants fragments. So the node cuts each fetched set into fragments, and its workers check and recover them a second time.

The last slots also come as fragments, all at once, and the workers passed those on without waiting for room.

**Fix.** Such a node takes fetched sets like any other. A [forwarder](../one-entrance.md) makes the spare's fragments from the log, whenever the relay has room. It also takes over repaired fragments while the relay's queue fills.

**Tests.** `fetched_sets_are_logged_while_the_relay_is_full_and_go_later_without_what_the_workers_sent` and `repaired_sets_stay_out_of_a_filling_queue_and_go_from_the_log`. The journal has figures from real nodes at half of full load.
