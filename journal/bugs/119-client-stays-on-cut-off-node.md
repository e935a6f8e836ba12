# 119: a consumer with two nodes stays on the one that is cut off

Status: fixed

**Found by** two models testing the clients, each by itself.

**How it showed.** `tail A B` gave no block and no message for 30 s, while A said "cut off" and B had every block.

**Cause.** A node that is cut off still sends heartbeats.

**Fix.** That of [44](044-client-waits-on-hung-node.md): the client asks for the status once events stop, and moves only to a node that is ready. So it does not go round in circles when all are cut off.
Putting readiness in the heartbeats would save the call, but would not work with a node of 0.5.0, nor say whether the other node is better.

**Test.** `the_client_leaves_a_node_that_is_cut_off_for_one_that_is_ready`, seen to fail with the fix taken out.

**Scripts.** consumer_stays_on_cut_off_node and failover_stays_on_cut_off_node pass.

**Cost.** See 44. A node that is not ready and gives an event at least every 2 s keeps its consumer.
