# 8012: a capture taken beside a running node replays to no block

Status: fixed

Found by a model that followed the manual.

**How it showed.** `tcpdump` ran on the link of a node that got all of ten blocks. The replay saw 166 of 3,200 packets, gave no block, and exited with 0 without a warning.

**Cause.** The node sets `UDP_GRO`, so the kernel joins a sender's datagrams before a capture sees them. The reader took each such frame for one fragment with trailing bytes.

**Fix.** Joined datagrams have one length, but for the last. The reader looks for the shortest length, from 1,203 to 1,472 bytes, at a multiple of which a well-formed fragment begins, and cuts there. It warns of a frame that begins with a fragment, has room for another, and can't be cut.

**Cost.** A real datagram of over 2,400 bytes whose trailing bytes are a fragment is cut too, though a live node would ignore those bytes. A capture can't tell the two apart. Each piece is still authenticated.

**Test.** `datagrams_that_the_kernel_has_joined_come_one_by_one`.
