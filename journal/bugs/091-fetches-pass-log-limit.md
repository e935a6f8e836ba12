# 91: fetches take the folder past `log-limit`
Status: open

It was a known limit of 0.5.0, and a model showed it on real nodes.

**Trigger.** Large blocks are fetched from peers while the log is full, for a caller or as late blocks.

**How it showed.** The folder passes `log-limit`. Status also named a trimmed event as the oldest kept, and showed a segment too many before each trim.

**Done.** The status follows each trim, where it used to look every 10 s. It no longer counts a spare file that will never be made. The tests are `the_status_of_a_full_log_follows_each_trim` and `a_spare_that_the_next_trim_will_give_is_not_counted_as_taken`.

A commit also took a log of 2 MiB up to 52 KiB past the limit, since a trim follows the commit that makes it due. The log now trims half a segment and 140 KiB earlier, which costs that much history: 15 to 18% of the smallest log, and 0.1% of the default one.
`no_commit_takes_a_full_log_past_its_limit` tests that, and `status_of_full_log.py` passes. Trimming before the commit was not built, since a commit's events may name sets in the segment that would go.

That made a segment more than 1/16 of what the log holds, so a start at `oldest` could miss that the first trim was near, and got `too_old`. The script of that older bug showed it. A log now counts as nearly full with 1/8 free.

A late block was logged in steps of 32 sets, and the steps of many small blocks could share a commit. One block took a log of 4 MiB to 4,652 KiB. A step now ends at a quarter of a segment, and the ledger takes no further step once a commit is due. `a_late_blocks_commits_are_as_small_as_a_small_log_needs` failed without the first of those, and no test shows the second. A log of under 128 MiB needs more commits for a late block.

**Cause of the rest.** A block is checked from its end backwards, so it waits in a temporary file, which the limit does not count.

**Why it is open.** Each way to count those files was worked through and none was built, since each costs more than it saves.

| Option | What goes wrong |
| --- | --- |
| Trim the log to make room for a fetch | Reading would destroy data. A History of the oldest blocks would trim those very blocks, and one consumer's fetch would give another `too_old`. |
| Set room aside for all fetches at once | That is over 1 GB. The default log would fall below the 8/3 windows that a member needs at full load. |
| Set room aside for one, and queue the others | A caller that stops reading would hold up every fetch. A log under 70 MB could not fetch the largest block at all. |

The disk itself is safe, because the log keeps a margin of it free for these files. The manual's promise now says what the limit covers.

**Test.** `fetches_pass_log_limit.py`, in testing/known-issues/scripts. CI runs it and expects it to fail.
