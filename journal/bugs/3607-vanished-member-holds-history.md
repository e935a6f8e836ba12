# 3607: the first History after a member vanishes takes 24 s

Status: limit

Found by a model testing the fix of [3602](3602-history-forgets-a-slow-peer.md).

**Trigger.** In a cluster of up to 33, a member's machine vanishes. The next History takes about 24 s.

**Cause.** A stall on an open connection counts as busy, and a busy peer is awaited for 20 s, since it may hold another version.

**What was tried.** 2a671858 ended the wait at the first try at which nothing came back from the machine, which took 8 s. But a cut of 3 s then made History omit a version, and exit with 0. Removed, since this bug only costs time. `history_forgets_briefly_cut_peer.py` guards against that.

**Why it stays.** Until a cut heals, the caller sees the same as if the machine had vanished. With an open connection, cuts of 8, 12 and 16 s each gave both versions, in one run each. So any shorter wait, such as two tries in place of one, turns one of those right answers into an omission.
A connection for transfers closes after 5 s without use. A call that came 40 s after the machine had vanished took 6 s.

**Tests.** `vanished_member_holds_history.py` is expected to fail. `history_forgets_briefly_cut_peer.py warm=1 cut=12` guards the other side.
