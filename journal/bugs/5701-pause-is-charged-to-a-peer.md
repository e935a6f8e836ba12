# 5701: after a pause, a ready member shuts a peer out

Status: fixed

Found by a model checking a record of clients' requests. 6c29d806 has it too.

**How it showed.** A member was paused for 15 s, or one read took that long, while it answered a peer. It was ready again, but gave that peer nothing for 62 s. The peer said `not_found` of blocks that only this member held.

**Cause.** The server took an answer's wall time for its work, and charged it to the asker without a cap. After a pause the sockets are backed up, which makes the charge fourfold.

**Fix.** `keelway_pool::rest_for` turns a job's time into a rest, and caps that at 0.4 s. A peer has three requests for repair open at most, so it is answered within its 2 s. CPU time was not tried, because most of an answer's cost is the wait for the disk.

**The same mistake elsewhere.**

| Place | Result |
| --- | --- |
| Checks against the log | [Bug 5702](5702-slow-read-hides-old-conflicts.md). |
| The observers' desk | It rested threefold, under a lock that every observer's schedule needs. It now uses the cap. Found by reading, and no script shows it. |
| History | It charged a failed fetch's whole time to a stalled peer, with any pause of its own node, and could give that peer up. The pause is now left out. Found by reading, and only the measuring of the pause has a test. |
| The relay's mean time for a permit | Left alone. A pause within a signature raises it, but each later permit lowers it, and fragments stay with their relays meanwhile. |
| Removals of segments, vain searches, `give_way`, unloaded slots and the client's fill | They had caps already. |

**Cost.** On a disk where answers take over 0.4 s, a peer is held back less than before. The two workers still serve peers in turn.

**Tests.** `pause_is_charged_to_peer.py how=read`, `a_job_that_a_pause_has_stretched_costs_only_a_short_rest` and `a_report_tells_how_long_the_node_was_paused`. The script also passes with `how=pause`, which CI leaves out because it must hit an answer by chance.
