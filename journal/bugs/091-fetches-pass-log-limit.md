# 91: fetches take the folder past `log-limit`
Status: fixed

It was a known limit of 0.5.0, and a model showed it on real nodes.

**Trigger.** Large blocks are fetched from peers while the log is full, for a caller or as late blocks.

**How it showed.** The folder passes `log-limit`. Status also named a trimmed event as the oldest kept, and showed a segment too many before each trim.

**Done.** The status follows each trim, where it used to look every 10 s. It no longer counts a spare file that will never be made. The tests are `the_status_of_a_full_log_follows_each_trim` and `a_spare_that_the_next_trim_will_give_is_not_counted_as_taken`.

A commit also took a log of 2 MiB up to 52 KiB past the limit, since a trim follows the commit that makes it due. The log now trims half a segment and 140 KiB earlier, which costs that much history: 15 to 18% of the smallest log, and 0.1% of the default one.
`no_commit_takes_a_full_log_past_its_limit` tests that, and `status_of_full_log.py` passes. Trimming before the commit was not built, since a commit's events may name sets in the segment that would go.

That made a segment more than 1/16 of what the log holds, so a start at `oldest` could miss that the first trim was near, and got `too_old`. The script of that older bug showed it. A log now counts as nearly full with 1/8 free.

A late block was logged in steps of 32 sets, and the steps of many small blocks could share a commit. One block took a log of 4 MiB to 4,652 KiB. A step now ends at a quarter of a segment, and the ledger takes no further step once a commit is due. `a_late_blocks_commits_are_as_small_as_a_small_log_needs` failed without the first of those, and no test shows the second. A log of under 128 MiB needs more commits for a late block.

**Cause of the rest.** A block is checked from its end backwards, so it waits in a temporary file, which the limit does not count.

**Options.** Version 0.6.0 left it open, since each of these costs too much by itself.

| Option | What goes wrong |
| --- | --- |
| Trim the log to make room for a fetch | Reading would destroy data. A History of the oldest blocks would trim those very blocks, and one consumer's fetch would give another `too_old`. |
| Set room aside for all fetches at once | That is over 1 GB. The default log would fall below the 8/3 windows that a member needs at full load. |
| Set room aside for one, and queue the others | A caller that stops reading would hold up every fetch. A log under 70 MB could not fetch the largest block at all. |

**The first fix.** The first two are combined, as on a crowded disk. The log always leaves 256 MiB, or 1/32 of its limit, so five full blocks trim nothing from a log of 8 GiB or more. Beyond that it trims early, to leave a quarter and a segment more than the files hold. A write waits until the segments are gone.
A fetch that waits may hold a small node's only pool thread, so the ledger then does the removals itself.

The first version always left 1/8 of a small log, so that fewer fetches would trim. But `old_peak_stalls_log.py` then never saw a log of 1,500 MiB reach its usual size. Room that is always left costs more history than room that is lent for a moment.

**Cost.** The default log keeps 1.6% less. A full log of under 3 GiB can lose its oldest blocks to a history of full blocks, even to one that was about to read them. In the script, on three busy cores, the folder's peak went from 480 and 511 MiB to between 378 and 393, of 400. Fetches that had to wait took about 0.8 s where they had taken 0.6, and 2.6 s with one owner.

That left two faults. A log of 256 MiB or less lent nothing, so fetches still passed its limit. And reading could destroy data, as the table had warned.

**The fix at the root.** All three options assumed that a block must be held whole, because it is checked from its end and read from its start. But only its roots must be. After one pass, each stretch of sets can be fetched and checked by itself, in any order.
So the file is now only a cache. The loan is gone: the log never trims early, and a file without room loses its bytes. The reader then fetches 1 MiB at a time, from the log or from the peers that gave the block.

| Further option | Verdict |
| --- | --- |
| Keep the end of the block that did fit | Not built. Giving up all of it frees the room for blocks that fit whole. |
| Keep the loan for late blocks, which trim anyway | Not built. A block takes its room twice while it is logged, and a liar's unfinished ones would trim too. |
| Let a follower's pool thread wait for the second pass | Not built. A small node has one such thread, and the transfer needs it. |

**Cost.** A block without room crosses the network twice. That is each block of over 128 KiB beside a full log of 256 MiB or less, and each of over 1/32 of a larger one. A block's only holder can withhold it the second time, and the call then ends with `busy` where it had the block before.
The ledger takes one late block at a time, so one in its second pass gives way after 10 s to any that is at hand. No test shows that rule.

It also ends a lead: the fill's budget ignored the room that the log lent, and the log now lends none.

**Tests.** `a_block_larger_than_a_full_log_is_fetched_within_its_limit_and_trims_nothing`, `a_late_block_that_has_no_room_beside_a_full_log_is_logged_within_the_limit`, `a_follower_gets_an_ancestor_that_has_no_room_beside_the_log`, and the log's `temporary` tests.

**Script, with the first fix.** `fetches_pass_log_limit.py` passed in all 4 runs that gave a verdict. In 7 more a fetch failed. Its window is three slots, and on busy cores the sender falls further behind than that, so no node gets the block. With a lag of 4 s, both nodes of 0.6.0 lacked 16 of 20 blocks.
A variant whose hosts set the tip, and wait for each block, passed 3 of 3 runs with a peak of 393 MiB. Version 0.6.0 reached 450. In that variant one history trimmed 49 MiB of the 400, and a cursor in the oldest block became `too_old`.

With the fix at the root, one run of the script fetched all four blocks, and the folder's peak stayed at the 362 MiB that it had before them.
