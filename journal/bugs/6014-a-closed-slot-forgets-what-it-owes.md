# 6014: a slot that closes under a wrong leader forgets what was forwarded

Status: open

Found by a model that tested the fix of [bug 6201](6201-a-joined-block-is-never-forwarded.md). It is older than that fix.

**How it shows.** A block is still owed to `forward-to` when its slot gets a wrong leader and closes. The member is killed, and the true leader comes back. The member gets the `late` block, but the node behind it never does. Without the kill, 32 fragments go twice.

**Cause, from reading.** The forwarder stops storing the sets that missed their turn once their slot has closed. We guess that the true leader's marks are dropped at the close too.

**Why it is open.** No fix was built. One to try is to keep the file while any set has missed its turn, and to write it only when that changes.

**Test.** `join_never_forwards_owed.py window=40 hold=14 stop=KILL`.
