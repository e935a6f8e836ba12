# 93: duty passes its caps, and a leader bursts

Status: open

Found by a model testing the relay and moves.

**Trigger.** Members list very unequal uploads.

**How it showed.** One relays over a third of a set while others pass their upload, and a slow leader sends bursts of 250 ms.

**Cause, by reading.** All caps are scaled by one factor (peers/src/duty.rs). Only duty bounds a round, so a leader's whole share leaves at once (relay/src/queue.rs).

**Proposed fix.** Lift the cap of a third first, which changes the protocol. Cut shares to 25 ms of the upload. Nobody has tried it yet.

**Test.** `duty_passes_both_caps.py`, `leader_bursts_past_upload.py`, in testing/known-issues/scripts. CI runs them and expects them to fail.
