# 94: one slow spare holds up relay duty

Status: open

Found by a model testing the relay and moves.

**Trigger.** A spare or `forward-to` address is behind a full link.

**How it showed.** The member's relay duty leaves about 30 ms late.

**Cause, by reading.** A round without duty has only that destination, so the uplink is taken to be full and the thread retries for up to 50 ms (relay/src/outlet.rs).

**Proposed fix.** Never wait for unpaced batches, and judge the uplink by recent destinations. Nobody has tried it yet.

**Test.** `slow_spare_delays_duty.py`, in testing/known-issues/scripts. CI runs it and expects it to fail.
