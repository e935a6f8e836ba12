# 4202: an ancestor that repair is not fetching comes unlogged

Status: fixed

Found by a model whose test for [3044](3044-ancestors-without-room-are-not-logged.md) failed in one run of three.

**How it showed.** A node missed 28 blocks, with a log that holds 37. A follower got them all, and after a kill the log lacked 6.

**Cause.** The log takes a slot behind the window only once it has ended, or while repair is fetching it. Repair stops at half of the log, and needs a moment to begin. Any other slot passed for one that the log can't take.

**Fix.** An ancestor whose slot the log lacks is fetched whole. The window then admits that slot while it is being logged. A search in vain admits nothing.

**Cost.** A follower's ancestors can take more than half of the log.

**Tests.** `idle_subscriber_makes_blocks_undurable.py tail=0 missed=28`, and the test of bug 3044.
