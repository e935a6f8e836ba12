# 6012: a node that is settling has its observers ask without a pause

Status: fixed

It came with the fix of [bug 5701](5701-pause-is-charged-to-a-peer.md). A test found it, and no release had it.

**How it showed.** The test failed in 40 of 150 runs, since the node refused its handshake.

**Cause.** A lookup's "ask again" used to take 3 s. A node that was settling said it at once, so the test's observer, which connects for each request, went past the pace of handshakes.

**Fix.** The node holds that answer until it has settled, for a second at most. The test is unchanged, and passed 150 of 150 runs.

**Cost.** That observer's next answers wait behind it, as they do behind a lookup.

**Test.** `a_lookup_says_that_nobody_has_a_block_only_once_it_has_asked_every_member`.
