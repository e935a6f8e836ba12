# 2508: follow.py never leaves a node that hangs or loses power

Status: fixed

Found by a model testing followers and remote clients.

**How it showed.** With two nodes, the first of which was stopped or cut off, the example printed nothing for as long as was waited, 75 s.

**Cause.** It read with no deadline, and ignored `log_stalled`.

**Fix.** A watchdog cancels a call that has had no heartbeat for 2 s. `grpcio` shows only whole batches, so a fixed limit would have given the example [bug 2509](2509-slow-link-taken-for-silence.md). The patience doubles with each silence, and is then twice the last wait for a batch. Both examples also ping a remote node, which ends `read_blocks.py`'s calls on a dead connection.

**Tests.** `follow_example_never_fails_over.py`, both ways. No test shows the example on a slow link, or `read_blocks.py` on a dead connection.
