# 44: the client stays on a hung node for up to a minute

Status: fixed

**Found by** a model testing the clients.

**How it showed.** One node hung while the other was down for 62 s. The next block came 28 s after the second was ready.

**Cause.** The client's patience doubles to 64 s while no node answers, because a healthy node may be slow to find an old cursor.

**Fix.** After each 2 s without an event, a client with several nodes asks its node for the status. If that is not ready or does not answer in 1 s, and another node is ready, it moves there at once.
A node that is only slow says that it is ready, and keeps its patience. Not doubling while the others refuse would have been simpler, but a slow node beside a dead one would then never get to answer.

**Test.** `the_client_leaves_a_hung_node_however_long_it_has_waited_for_another`, seen to fail with the fix taken out.

**Script.** failover_waits_on_hung_node passes.

**Cost.** With several nodes: a timer for each batch, and a Status call every 2 s while the chain is quiet.

## What the fix broke

A model testing the fix paused the only node that kept a consumer's cursor. After 7 s the subscription ended with the other node's `too_old`, where 0.5.0 waited.
The client gives up once as many refusals as it has nodes come in a row, and leaving a hung node for a ready one did not break that row. Now it does, as a silence always has.
`one_nodes_refusals_do_not_end_the_wait_for_another_that_hangs` failed before that.
