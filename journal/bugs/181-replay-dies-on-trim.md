# 181: `replay` of a sound capture exits 2 at a trim

Status: open

Found by a model that repeated the record check on the fixed code. Version 0.5.0 has it too. On a 4 MiB log, 127 to 138 of 300 blocks got no file, in 3 of 3 runs.

**Cause, by reading.** The commit that logs a `range` also trims the segment that holds its set, before the replay has read the event.

**Fix, not tried.** Read the events between a commit and its trim.

**Test.** `replay_dies_on_trim.py`.
