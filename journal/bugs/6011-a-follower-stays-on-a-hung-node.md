# 6011: a follower with a long list stays on a hung node

Status: fixed

It came with the fix of [bug 6002](6002-follower-of-two-nodes-never-resumes.md). A model that tested that fix found it, and no release had it.

**How it showed.** Both of a follower's nodes paused, and one resumed. Behind gRPC proxies, it stayed on the other for 95 s. On Unix sockets, after a longer pause, it took 28 s. Before that fix, each took 2 s.

**Cause.** Each ping counted as the request's progress. And a Unix socket was taken to be as slow as the slowest link.

**Fix.** Only writes of 256 bytes or more count, and only a remote request gets time to go out.

**What failed.** With that alone, bug 6002 came back at 128 kbit/s. We think that the socket took its bytes in rare, large pieces, and the pings had bridged the pauses. So a remote connection now queues at most 64 KiB that are unsent. Runs then took 228, 228 and over 270 s, which fits a request that is given up while its end leaves the buffers. So after its last write, a request gets as long again as its writes took. Four runs then took 109 s.

**Tests.** `follower_waits_on_hung_node.py`, also with `proxy=1 pause=14`.
