# 103: the `lead` example accuses its leader, or waits for ever

Status: open

Found by a model testing the clients.

**Trigger.** The node restarts before or while the `lead` example runs.

**How it showed.** It signs a block that accuses its own leader, or never ends.

**Cause, by reading.** It tests a count of blocks that restarts with the node, and never submits again (keelway/examples/lead.rs).

**Proposed fix.** Ask the log whether the chain has begun, and submit the same fragments again after a restart. Nobody has tried it yet.

**Test.** `lead_example_accuses_itself.py`, `lead_example_waits_for_ever.py`, in testing/known-issues/scripts. CI runs them and expects them to fail.
