# 6014: a slot that closes under a wrong leader forgets what was forwarded

Status: limit

Found by a model that tested the fix of [bug 6201](6201-a-joined-block-is-never-forwarded.md). It is older than that fix.

**How it shows.** A block is still owed to `forward-to` when its slot gets a wrong leader and closes. The member is killed, and the true leader comes back. The member gets the `late` block, but the node behind it never does. Without the kill, 32 fragments go twice.

**Cause, from reading.** The forwarder stops storing the sets that missed their turn once their slot has closed. We guess that the true leader's marks are dropped at the close too.

**Fix of the loss.** Between backlogs, the `relayed` file now keeps the sets that missed their turn, and nothing else. To leave the last backlog there would repeat every set that was repaired since.

**Cost.** One synced write whenever those sets change, and a copy of their list each time the forwarder has caught up.

**A second crash.** A start read the file and removed it, and only the forwarder's next step wrote it again. That step needs a commit, something owed and somebody to forward to, and it stored a small backlog only after 250 ms. So a second crash could lose all that the first had left. The file now stays until a newer backlog replaces it, or nothing is owed. It is also replaced by a rename, since a power cut could tear a write in place.

**What is left is a limit.** Fragments go at most once in one run and under one leader, so the repeats are allowed.

**Test.** `join_never_forwards_owed.py window=40 hold=14 stop=KILL`, also with `stops=2`. It does not count the repeats.
