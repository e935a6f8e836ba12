# 6016: after a long outage, a remote follower is slow to leave a hung node

Status: fixed

It came with the fix of [bug 6002](6002-follower-of-two-nodes-never-resumes.md), and is what is left of [bug 6011](6011-a-follower-stays-on-a-hung-node.md). A model that tested those fixes found it.

**How it shows.** A follower has 5,000 blocks. Both its nodes pause, and one resumes. Behind proxies, it went on after 30 s if the pause was 65 s, and after 62 s if that was 130 s. Without proxies it took 8 s after 30. Before that fix it took 1 to 3 s.

**Cause.** It ignores a ready node for as long as its request could take at 32 kbit/s, even if that has left at once. Its patience has doubled during the outage.

**Fix.** It leaves for a ready node once its request has made no progress for 2 s. It does so only once between two batches, since that request may only have been waiting in a slow link's buffers. It now goes on in under 2 s after either pause.

**Not chosen.** To leave every time could bring bug 6002 back for a request that fits in the buffers.

**Cost.** A follower on a slow link can lose one more try. At 128 kbit/s, bug 6002's script passed in 116, 220, 225 and 230 s, against 119 s twice before. If the ready node hangs too before its first batch, the follower is as slow to leave it as before.

**Test.** `follower_waits_on_hung_node.py proxy=1`.
