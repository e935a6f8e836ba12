# 6002: a follower of two nodes with a slow upload never resumes

Status: fixed

Found by a model that tested the fix of [bug 5606](5606-long-list-never-resumes.md).

**How it showed.** `keelway follow` named two remote nodes, and its request took 14 s or more to send. After a restart it went from one to the other, and got nothing in 270 s.

**Cause.** The request filled the link, so the node's status did not come within a second, and the other node's did. Also, the client's patience stopped growing at 64 s, however long the request was.

**Fix.** While a request may still be going out at 32 kbit/s, only patience ends the call. It counts from when the socket last took bytes, and may grow to that time.

**Cost.** A remote follower with a long list leaves a hung node by its patience alone. That is 2 s at first, and doubles while no node answers.

**Not chosen.** To wait the request's whole time at once would resume sooner on a slow link. But a follower on a fast link would then wait minutes for a hung node.

**What failed.** Our first four scripts passed without the fix. With a short queue or a large send buffer, the status either comes or fails on both links. Our first fix counted the patience from the call's start, so a request of 112 s was still given up for over 270 s.

**Test.** `long_list_never_resumes.py nodes=2 queue=1000`.
