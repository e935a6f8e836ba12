# 198: a fill's fruitless searches hold live events up in turn

Status: fixed

Found by simulator seed 7030, on a chain that skips most slots. It was not shown on real processes.

The manual says that later events go on once no block has come for 0.4 s. In one batch with many gaps of the consumer's own between logged events, they were held for over 1 s.

**Cause.** Each gap began a new wait of 0.4 s.

**Fix.** The waits of one batch add up until a block comes.

**Test.** `searches_that_bring_no_block_share_one_wait` fails without the fix.

**How we got there.** Seed 5788 failed first: beside two liars, a fill had not reached its last gap after 300 s. The simulator's node ignored `again` in a History request, as 0.5.0 does, so each look was a wasted call.
It now runs the node's own look, with the check unchanged. A fill that talks to a node of 0.5.0 is still that slow.
