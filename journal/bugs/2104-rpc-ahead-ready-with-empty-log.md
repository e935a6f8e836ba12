# 2104: a new member whose RPC is far ahead is ready with an empty log

Status: fixed

Found by a model testing the journal's leads, at 6c29d806.

**Trigger.** A member starts on an empty folder, and its RPC is 600 slots ahead for 10 s.

**How it showed.** It was ready at once, and 10 of 25 blocks that all peers held never came.

**Cause.** Catching up covered only the window of the unproven tip.

**Fix.** It is [bug 965](965-ready-with-an-empty-window.md), whose fix came after that release.

**Tests.** `a_node_whose_rpc_is_far_ahead_is_owed_its_peers_window_but_not_that_of_one_stale_peer`. The script is `first_rpc_ahead_loses_window.py`.
