# 6014: a slot that closes under a wrong leader forgets what was forwarded

Status: open

Found by a model that tested the fix of [bug 6201](6201-a-joined-block-is-never-forwarded.md). It is older than that fix.

**How it shows.** A block is still owed to `forward-to` when its slot gets a wrong leader and closes. The member is killed, and the true leader comes back. The member gets the `late` block, but the node behind it never does. Without the kill, 32 fragments go twice.

**Cause, from reading.** The forwarder stops storing the sets that missed their turn once their slot has closed. We guess that the true leader's marks are dropped at the close too.

**Fix of the loss.** Between backlogs, the `relayed` file now keeps the sets that missed their turn, and nothing else. To leave the last backlog there would repeat every set that was repaired since.

**Cost.** One synced write whenever those sets change, and a copy of their list each time the forwarder has caught up.

**Why it is open.** The repeats are left, and no fix was tried for them. By the code, a second crash between a start and its first commit still loses the file.

**Test.** `join_never_forwards_owed.py window=40 hold=14 stop=KILL`, which failed before. It does not count the repeats.
