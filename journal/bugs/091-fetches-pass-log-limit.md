# 91: fetches take the folder past `log-limit`
Status: open

It was a known limit of 0.5.0, and a model showed it on real nodes.

**Trigger.** Large blocks are fetched from peers while the log is full, or one commit is large for a tiny log.

**How it showed.** The folder passes `log-limit`. Status also named a trimmed event as the oldest kept, and showed a segment too many before each trim.

**Done.** The status follows each trim, where it used to look every 10 s. It no longer counts a spare file that will never be made. The tests are `the_status_of_a_full_log_follows_each_trim` and `a_spare_that_the_next_trim_will_give_is_not_counted_as_taken`.
`status_of_full_log.py` now finds no stale `seq`. It still fails, because a commit took its 2 MiB log up to 52 KiB past the limit in 10 of 1,200 answers.

**Cause of the rest.** A block is checked from its end backwards, so it waits in a temporary file, which the limit does not count. A trim follows the commit that makes it due.

**Why it is open.** Each way to count those files was worked through and none was built, since each costs more than it saves.

| Option | What goes wrong |
| --- | --- |
| Trim the log to make room for a fetch | Reading would destroy data. A History of the oldest blocks would trim those very blocks, and one consumer's fetch would give another `too_old`. |
| Set room aside for all fetches at once | That is over 1 GB. The default log would fall below the 8/3 windows that a member needs at full load. |
| Set room aside for one, and queue the others | A caller that stops reading would hold up every fetch. A log under 70 MB could not fetch the largest block at all. |

The disk itself is safe, because the log keeps a margin of it free for these files. The manual's promise now says what the limit covers.

**Tests.** `fetches_pass_log_limit.py` and `status_of_full_log.py`, in testing/known-issues/scripts. CI runs them and expects them to fail.
