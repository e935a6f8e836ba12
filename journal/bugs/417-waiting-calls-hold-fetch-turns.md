# 417: calls that wait for an unready peer hold all fetch turns

Status: open

**Found by** a model testing the newest fixes. It is what is left of [400](400-unready-peer-stalls-every-history-call.md).

**Trigger.** A peer is in its first 20 s and not ready, while five fills ask for a block that no ready member has.

**How it shows.** Some fetches get `busy`, even for a block in the node's own log: 5 of 35 in one run.

**Cause, from reading.** Each fill's History call waits for that peer, as [321](321-peer-catching-up-counts-as-lacking.md) needs, and keeps its turn while it waits.

**Proposed fix.** Give the turn back while a call only waits for a peer to become ready. No fix has been tried yet.

**Test.** CI runs `waiting_peer_shuts_out_fetches.py` and expects it to fail.
