# 3045: follow.py stays on a node that is cut off

Status: fixed

Found by a model testing the clients.

**How it showed.** The first of the example's two nodes was cut off from its cluster. The example lacked all 150 later blocks and said nothing, while `keelway follow` moved on.

**Cause.** Such a node still sends heartbeats, and the example looked at nothing else.

**Fix.** After 2 s without an event it asks for the nodes' status, and leaves one that says it is not ready if another is. Unlike the Rust client, it stays if the status does not come. It can't see whether a batch is filling a slow link, and its watchdog already leaves a node that hangs.

**Cost.** With several nodes, a quiet stream costs a connection and a `Status` call every 2 s.

**Test.** `follow_example_stays_on_cut_off_node.py`.
