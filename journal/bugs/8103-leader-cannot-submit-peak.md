# 8103: a leader can't submit a peak block within its slot

Status: fixed

**Trigger.** A member's host submits 40 MB every 200 ms, with three calls open. A model that tested a cluster under load found it.

**How it showed.** Each block took 290 to 320 ms, so the leader fell behind and skipped slots.

**Cause.** Each fragment was allocated and copied three times, and all passed through one thread of the API and one of the relay.

**Fix.** The relay sends from the host's own request, and both stages are shared among threads. [The journal](../leaders-path.md) has the figures.

**Test.** `leader_cannot_submit_peak.py`.
