# 101: `replay` skips events, misses damage, and slows down

Status: open

Found by a model testing the core.

**Trigger.** `replay` on a full log, on a capture with a damaged length, or on tens of thousands of slots.

**How it showed.** It leaves out events, calls the damage a cut-off end, or takes quadratic time.

**Cause, by reading.** It commits, and so trims, before it subscribes (keelway/src/commands/replay). A length past the file's end counts as a cut (capture/src/reader.rs). The time probably goes to `limit_open_slots`, which was not profiled.

**Proposed fix.** Print from the first opening event. Treat a captured length above the original length as damage. Profile the rest. Nobody has tried it yet.

**Test.** `replay_skips_opening_events.py`, `replay_misses_packets.py how=length`, `replay_slows_with_slots.py`, in testing/known-issues/scripts. CI runs them and expects them to fail.
