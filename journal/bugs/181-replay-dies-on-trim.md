# 181: `replay` of a sound capture exits 2 at a trim
Status: fixed

**Found by** a model that repeated the record check on the fixed code. Version 0.5.0 has it too. On a 4 MiB log, 127 to 138 of 300 blocks got no file, in 3 of 3 runs.

**Cause.** The commit that logged a `range` also trimmed the segment that held its set, before the replay had read the event. Open slots are closed a quarter of a log ahead of each trim, but nothing comes before the first.

**Fix.** `Ledger::commit_and_read` lets the replay read between each write and the trim that follows it.

**Test.** `a_set_that_is_released_by_the_commit_that_trims_it_is_still_written`, which I saw fail on the build before.

**Script.** `replay_dies_on_trim.py` passes.

**Cost.** None.
