# 13: damage just after a delivery and a kill passes for a torn tail
Status: fixed

**Found by** a model testing the known issues. The manual had it as a limit.

**How it showed.** A node was killed just after it delivered a block, and one bit of that commit flipped. `log verify` exited 0, the block was gone, and its `seq` 9 and 10 went to other events.

**Cause.** Only a later commit said that one had been durable. With one write, a crash during it and damage after it leave the same bytes.

**Fix.** Each commit is followed by a second durable write, its *receipt*, and readers see the commit only after that. A commit with a receipt is never taken for torn. Receipts go in `log/receipts`, a ring of twelve blocks.

| Where the mark could go | Verdict |
| --- | --- |
| An empty commit after each | Small commits would take twice the room, and overlapping commits already use that place. |
| A flag in the commit's own head | It is lost with the head's block. |
| A file of its own | Chosen, and the only one built. |

A receipt speaks only for its own commit, so overlapping commits need no order among their receipts. If an earlier commit is torn, a later one is discarded in spite of its receipt, since no reader saw it.
A start erases the receipts past the log's end, or a commit that is torn in the same place would pass for damage. A newest segment that was cut short still counts as rolled back.
The slot summaries write none, since the log can make their newest again.

**What the first version got wrong.** It was built, taken out for lack of time, and reviewed before it came back.

- It erased stale receipts only before the next commit, and so after it had erased the torn tail. A second crash in between left an erased commit with a receipt, and the node refused a sound log. The receipts now go first.
- Its ring had eight blocks. With six commits in flight across two segments, a receipt could be overwritten while the only head that vouched for its commit could still be discarded. The ring now holds twice the commits in flight.
- A replay into a new folder wrote no receipts, though it prints events too.

**Tests.** `with_receipts_no_damage_to_a_commit_that_was_shown_passes_for_a_torn_tail`, which I saw fail with receipts ignored, and `the_receipt_of_a_commit_that_was_rolled_back_makes_no_torn_tail_damage`. A hundred more seeds of `a_crash_keeps_the_first_few_commits_in_flight_and_is_never_taken_for_damage` write receipts, and fail if those are erased last. The simulator's nodes write receipts too.

**Script.** `fresh_damage_passes_for_torn.py`: passed.

**Cost.** Every commit waits for two syncs in turn, and writes 4 KiB more. In two alternating runs of `keelway testnet --nodes 1 --seconds 4 --load light`, with a development build on three busy cores, a commit's median went from 0.95 and 1.00 ms to 1.34 and 1.42 ms,
and delivery's from 1.8 and 2.1 ms to 2.2 and 2.4 ms. The tails were all noise.

A slow disk pays one more flush. This is the median time from a block's last packet to its event, on ext4 over a drive in memory with delayed flushes. The log had wrapped, and a set came every 10 ms. There were two alternating runs of eight blocks each, on busy cores.

| Flush | Without receipts | With them |
| --- | --- | --- |
| 2 ms | 3.8 and 7.9 ms | 5.4 and 8.6 ms |
| 10 ms | 17 and 20 ms | 34 and 38 ms |
| 25 ms | 50 and 60 ms | 69 and 101 ms |

A slow disk also takes half as many commits a second. Logs under 4 GiB make up for that with [larger commits](017-lower-limit-stalls-log.md). The default log's stay at 8 MiB, so by arithmetic it keeps up with full load on flushes of up to about 35 ms, and not 70.
A node whose last commit is damaged in a head now refuses to start, where it used to drop that commit. A damaged receipt counts as none, so the old loss needs damage in two places.
