# 3607: the first History after a member vanishes takes 24 s

Status: open

Found by a model testing the fix of [3602](3602-history-forgets-a-slow-peer.md).

**Trigger.** In a cluster of up to 33, a member's machine vanishes. The next History takes about 24 s.

**Cause.** A stall on an open connection counts as busy, and a busy peer is awaited for 20 s, since it may hold another version.

**What was tried.** 2a671858 ended the wait at the first try at which nothing came back from the machine, which took 8 s. But a cut of 3 s then made History omit a version, and exit with 0. Removed, since this bug only costs time. `history_forgets_briefly_cut_peer.py` guards against that.

**A fix to try.** Ask for two such tries, and let the mark lapse.

**Test.** `vanished_member_holds_history.py`.
