# 4803: the Rust follower loses `overload` between its calls

Status: fixed

Suspected by a model that read the client.

**How it showed.** `keelway follow` was behind when its node logged 1,437 lost packets. Its connection broke, and it called again. It got every block, and no `overload`.

**Cause.** A call gives only the `drop` and `overload` events that are logged during it. The client hides its calls, and also makes a new one after `forget_below`, which throws away what the old one had not read.

**Fix.** Each batch has a `read_to`, which the client sends back in its next request. The node then first gives those two kinds of event from there on. The mark holds for one run of one node, so a rollback or a failover can't misplace it. The node still keeps nothing about a follower, and no block depends on the mark.

The client could not do this alone. Calls that overlap would give an event twice, and these events have no number to tell them apart by.

**Cost.** Two optional fields in the API, and about 20 bytes in a batch. Older nodes and clients ignore them. A new call reads the log's index from the mark before it gives a new range, as the old call would have.
What a node had logged and not given before it stopped is still only in `Subscribe`.

**Tests.** `a_new_call_gets_the_overloads_that_the_last_left_unread_but_none_of_another_log`, and `follower_misses_overload.py`.
