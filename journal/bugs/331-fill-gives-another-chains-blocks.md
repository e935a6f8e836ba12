# 331: during a chain restart, a fill gives the new chain's blocks as the old one's

Status: fixed

**Found by** a model testing the operator's tools.

**How it showed.** A fill of two nodes still wanted four slots. Both nodes were stopped, and one came up on a restarted chain that used those slots again. It refused the subscription, so the client waited for the other. Meanwhile the fill gave that node's blocks, with cursors of the old chain.

**Cause.** History takes only slots, and a fill's calls go to a socket, whatever node is behind it by now.

**Fix.** A History request can carry the consumer's cursor, and a node of another chain then answers `other_chain`. The fill and the Python example send it. FetchBlock needs none, since an id names a block of one chain.

To call only while a subscription is open would leave a hole. A slow consumer still has that subscription's batches to read long after its node has stopped.

**Test.** `a_fill_takes_no_block_from_a_node_on_a_restarted_chain`, on real nodes, fails with its planted fault. The finder's script passes, with a running and with a resumed fill.

**Cost.** A new field in the API, which a node of 0.5.0 ignores.
