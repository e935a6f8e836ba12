# 90: one slot takes over 200 MB of the log

Status: fixed

Found by a model testing full load.

**Trigger.** A lying leader has each of 16,384 sets dropped, then whole, and then rivalled.

**How it showed.** The slot takes 249 MB of the log, not 200.

**Cause, by reading.** Sets, remnants and conflicts are each bounded alone, and nothing bounds their sum (reassembly/src/sequencer/slot.rs).

**Fix.** The records themselves take about 125 MB at most. The rest is padding, since each commit takes whole 4 KiB blocks. The sets need their own commits, which brings the slot to 181 MB.
So the budget is on the commits that hold only a slot's drops, remnants and conflicts. After 256, those wait until anything else is committed, 64 KiB have gathered, or 0.4 s have passed.

**An option that was not built.** A budget that refuses records would leave conflicts and drops unreported, which the contract forbids too.

**Tests.** `conflicts_that_come_one_by_one_share_commits_and_none_is_lost` failed without the fix. `slot_logs_over_200_mb.py` now finds 183 MB, with every event.

**Cost.** Such a slot's later `drop` and `conflict` events come up to 0.4 s late on an otherwise idle node. Each commit costs a look at its first record.
The waits can still add 0.6 MB a minute, so a root that holds the slot for over 20 minutes lets a liar pass the limit.
