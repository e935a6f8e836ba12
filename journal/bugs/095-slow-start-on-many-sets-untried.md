# 95: a start is slow if the window has many sets

Status: open

It was a known limit of 0.5.0, and a model showed it on real nodes.

**Trigger.** A start with over a million sets in the window.

**How it showed.** The node takes up to 1.8 s to listen, not 1.

**Cause, by reading.** The start replays each set of the window before it listens, at about 1.4 µs each.

**Proposed fix.** None has been worked out. Nobody has tried a fix yet.

**Test.** `slow_start_on_many_sets.py`, in testing/known-issues/scripts. CI runs it and expects it to fail.
