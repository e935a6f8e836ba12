# 4614: callers queue for one miss beside a vanished member

Status: fixed

It came with the fix of [bug 4612](4612-a-vanished-member-makes-a-denial-stale.md), and a model that tested that fix found it.

**How it showed.** While a member's machine dropped packets, each further caller that asked an observer or spare for the same missing block added 2 s. The slowest of 10 waited 19 s.

**Cause.** An observer runs two searches at once, and counted a search's age from when it got its turn. A caller that had waited thus seemed newer than the upstream's last round, and started another.

**Fix.** The age counts from before that wait. A denial is still of a round that began after the call did. The slowest of 10 now waits 3.9 s, and so does the slowest of 20 over two hops.

**A wrong guess.** By reading, calls were thought to wait in the upstream's socket, and to need a stamp there. But the two searches have a connection each.

**Cost.** None.

**Tests.** `callers_that_wait_for_one_missing_block_share_a_lookup`, and `callers_queue_beside_vanished_member.py`.

**Beside a vanished upstream,** a miss takes an observer 20 s. A member took 20.0 s in the same run: it is the stated time after which a silent peer counts as unreachable, and [bug 3607](3607-vanished-member-holds-history.md) shows what a shorter one costs.
Of three misses at once, the observer's third took 40 s, since it waited for a turn. A block that the sound upstream held came at once. Lending those turns was not built: searches would pile up on the silent upstream's connections, and if it came back, the last would run out of time and deny a block that it has.
