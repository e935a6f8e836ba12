# 17: lowering `log-limit` stops logging while old files go
Status: fixed

**Found by** a model testing the log.

**How it showed.** From 2 GiB to 256 MiB, on a drive with flushes of 25 ms, blocks came up to 8 s late. At 64 MiB, 12 of 20 were lost.

**Causes and fixes.** There were five. The figures are the latest of the script's 20 blocks, in one run each on busy cores.

| Cause | Fix | Latest block |
| --- | --- | --- |
| With no spare file ready, the writer did every queued chore. | It does chores only until one old file has gone. | 11 s |
| Each trimmed segment took a commit of its own, and new records waited for all. | One commit closes the slots of all that must go. | 8 to 9 s |
| The next file was made only after all removals, so commits had to lengthen it, and could not overlap. | The next file that is to go becomes the spare. | 8.5 s |
| Each removal takes two flushes. `strace` showed them back to back, and commits three times as slow. | The pause after a removal is eight times as long, up to 1 s. There is none on a crowded disk, or if the writer waits. | 1.1 and 2.8 s |
| [Receipts](013-fresh-damage-passes-for-torn.md) had halved what a small log can write to a slow disk, to little over the load. | A commit with a receipt may be twice as large, up to the same 8 MiB. | 0.4 to 0.5 s |

One sync for all removals would be faster, but a power cut could then leave a gap in the row of segments.

**Tests.** `the_writer_waits_for_one_of_many_trims_and_a_later_one_spares_its_file`, `a_file_that_waits_to_go_becomes_the_next_spare` and `removals_leave_the_disk_to_commits_in_between_unless_someone_waits_for_them`, each of which I saw fail without its fix. `a_lower_limit_holds_new_records_up_for_one_commit` ran only with its own. Only the script shows the larger commits.

**Script.** `lower_limit_stalls_log.py` passed three times of three.

**Cost.** The folder comes down to its new limit later: by about 0.6 s for each file on that drive.
