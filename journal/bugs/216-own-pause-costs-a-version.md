# 216: after the node's own pause, History leaves out a version

Status: fixed

**Found by** a model checking a record of clients' requests.

**How it showed.** The asking node was paused for 5 s while a peer's list was on its way. The call ended well with one of a slot's two versions.

**Cause.** The wait for the answer ran out by the clock. The peer was then asked only about slots that seemed empty.

**Fix.** The waits for a handshake and for an answer count rounds of 250 ms in which the node ran, and not the clock. A pause of any length uses up one.

**Test.** `a_pause_of_the_node_runs_out_no_peers_time`, seen to fail with its planted fault, covers the handshake's timer. `history_drops_version_after_pause.py` passes, and covers the answer's.

**Cost.** A handshake that waits wakes its task four times a second.
