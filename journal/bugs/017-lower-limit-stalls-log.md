# 17: lowering `log-limit` stops logging while old files go
Status: fixed

**Found by** a model testing the log.

**How it showed.** From 2 GiB to 256 MiB, on a drive with flushes of 25 ms, blocks came up to 8 s late. At 64 MiB, 12 of 20 were lost.

**Cause.** With no spare file ready, the writer did every queued chore, and each of dozens of trims has a removal and a sync.

**Fix.** The writer does chores only until there is a spare or one old file has gone, and then makes the file itself. Doing none would let the folder grow without bound while the pool is busy.
A queued trim that was to reuse its file under that name now removes it, or it would have replaced the segment in use.

**Test.** `the_writer_waits_for_one_of_many_trims_and_a_later_one_spares_its_file`. I saw it fail without the fix.

**Script.** `lower_limit_stalls_log.py`: R17.

**Cost.** The folder comes down to its new limit a little later.
