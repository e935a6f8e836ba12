# 971: nodes of 0.6.0 count malformed packets in a mixed cluster

Status: fixed

**How it showed.** Each of three old members counted 16 in 8 s, beside three new ones. No block was harmed.

**Cause.** At its first start, a move or a new zone, a node sent every member a note, and repeated it three times to those that did not answer.

**Fix.** Notes go only to members with a record. A node first fetches the book from four of the others, which 0.6.0 declines in the handshake, and goes on calling one after another until it has any peer's record.

**What is left.** In a list of over 128, a node that moves to an empty folder still sends all members a note. Without that, the test of a move among 2,500 members that have no records yet did not end.
A member that went back to 0.6.0 still has its record, and so gets notes too.

**Test.** `old_nodes_get_malformed_packets.py`, in testing/known-issues/scripts.
