# 95: a start is slow if the window has many sets

Status: open

It was a known limit of 0.5.0, and a model showed it on real nodes.

**Trigger.** A start with over a million sets in the window.

**How it showed.** The node takes up to 1.8 s to listen, not 1.

**Cause, by reading.** The start replays each set of the window before it listens, at about 1.4 µs each.

**Why it is open.** These ways were worked through, and none was built.

| Option | What goes wrong |
| --- | --- |
| Answer on the API and the metrics port while the log is read | It would pass the script. But the UDP port is already bound by then, and the harm is that nobody reads it. |
| Make the replay faster | A full window has 2.4 million such sets, so it would need over three times the speed on any machine. |
| Read a complete slot's sets only when a fragment of it comes | This is the fix, but a large one. The owner and the sequencer both need those sets to refuse repeats and to find conflicts, and neither may wait for the disk. |

**Test.** `slow_start_on_many_sets.py`, in testing/known-issues/scripts. CI runs it and expects it to fail.
