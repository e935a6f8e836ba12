# 5705: a holder's passing read error makes peers say `not_found`

Status: fixed

Found by a model testing earlier fixes.

**How it showed.** The only holder of a block got EIO on its reads, or had no descriptor for the segment. Its peer's fetch and History said `not_found` within 0.1 s, and gave the block once the fault was over.

**Cause.** `LocalLog::chain` turns an error into an empty list of sets, which means that the log lacks them.

**Fix.** By [the three answers](../has-lacks-or-does-not-know.md), any failed read but that of a trimmed record is `Unknown`, and so is a member's answer while one of its spares does not know. The asker tries again for 5 s, and then counts the peer as unreachable. If that was its only peer, the call ends with `catching_up`.

**Cost.** A bad sector looks like a passing error. So a node whose only peer has one gets `catching_up` for that block for good, where it got `not_found`.

**Tests.** `holders_read_error_says_not_found.py`, with `how=eio` and `how=files`, `unopened_segment_says_not_found.py` and `spare_without_descriptors.py`.
