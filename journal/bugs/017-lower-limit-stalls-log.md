# 17: lowering `log-limit` stops logging while old files go
Status: open

**Found by** a model testing the log.

**How it showed.** From 2 GiB to 256 MiB, on a drive with flushes of 25 ms, blocks came up to 8 s late. At 64 MiB, 12 of 20 were lost.

**Two causes, both removed.** New records waited until the log was near its limit, and each trimmed segment took a commit of its own. And with no spare file ready, the writer did every queued chore, and each of dozens of trims has a removal and a sync.

**What was done.** One commit now closes the slots of all the segments that must go. The writer does chores only until there is a spare or one old file has gone, and then makes the file itself. Doing none would let the folder grow without bound while the pool is busy.
A queued trim that was to reuse its file under that name now removes it, or it would have replaced the segment in use.

**Tests.** `the_writer_waits_for_one_of_many_trims_and_a_later_one_spares_its_file`, which I saw fail without its fix, and `a_lower_limit_holds_new_records_up_for_one_commit`, which I ran only with its own.

**Script.** `lower_limit_stalls_log.py`: still fails, in one run after each of the two changes, on busy cores and with [receipts](013-fresh-damage-passes-for-torn.md). It was not run again without them. No block was lost. With the chores bounded, the first blocks came 11 s late, all at once.
With both changes, blocks came up to 8 s late, and unevenly, until the old files were gone.

**What is left,** by inference: each removal syncs the file system's journal, and commits to a fresh file need that journal too, so they slow down for as long as files are removed. Pausing between removals, and reusing the next doomed file as the spare, are untried.

**Cost.** The folder comes down to its new limit a little later.
