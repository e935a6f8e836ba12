# 123: each restart puts an owed ending off

Status: open

Found by a model testing the core.

**Trigger.** The node restarts more often than once a window.

**How it showed.** A missed or unfinished slot never ends.

**Cause, by reading.** Timers start from nothing at each start (reassembly/src/sequencer/missed.rs).

**Proposed fix.** Log how long each timer has run. Nobody has tried it yet.

**Test.** `restarts_put_gap_off.py`, in testing/known-issues/scripts. CI runs it and expects it to fail.
