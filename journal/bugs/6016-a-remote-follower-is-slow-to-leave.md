# 6016: after a long outage, a remote follower is slow to leave a hung node

Status: open

It came with the fix of [bug 6002](6002-follower-of-two-nodes-never-resumes.md), and is what is left of [bug 6011](6011-a-follower-stays-on-a-hung-node.md). A model that tested those fixes found it.

**How it shows.** A follower has 5,000 blocks. Both its nodes pause, and one resumes. Behind proxies, it went on after 30 s if the pause was 65 s, and after 62 s if that was 130 s. Without proxies it took 8 s after 30. Before that fix it took 1 to 3 s.

**Cause.** It ignores a ready node for as long as its request could take at 32 kbit/s, even if that has left at once. Its patience has doubled during the outage.

**Why it is open.** No fix was built. The fix of 6002 stays, since that follower never resumed at all. One to try is to ignore the ready node only while the request's last progress is a few seconds old.

**Test.** `follower_waits_on_hung_node.py proxy=1`.
