# The last seeds of 0.5.0

At 8faadc0, 19 of the [simulator](simulator.md)'s seeds 0 to 99,999 failed.

| Seeds | Failure | Outcome |
| --- | --- | --- |
| 10131, 10726, 17110, 18718, 27193, 69714, 79318, 99873 | a silent hole | The product was fixed |
| 1899, 9321, 66071, 99198 | another version went unreported | The product was fixed |
| 13773, 95154 | an honest block came late; ready too early | The product was fixed |
| 26249, 82249 | ready too early; a slot expired in the window | The check was wrong |
| 86102, 87819 | History lacks a version of a split block | They pass since the first two fixes, which change a run's timing. Their cause was not found |
| 20967 | a gap for the current slot | Not fixed |

## 17110: a silent hole under a new log

**The product was wrong.** A consumer gives up the slots under a new log's floor once that floor is final, which waited for the window's tail to pass it. But repair holds the tail at any slot that it is fetching.
A liar offered an old block and never gave it, the tail stayed there to the end of the run, and the consumer never got its gap.

The floor now also becomes final once `lost_below` has passed it. That bound waits a window's length, and is held back only by a partner that is really delivering. A liar can still hold the tail itself, which ends nothing.
Four of the eight seeds were read, and the others pass with the same fix.

## 9321 and 1899: old blocks that were never compared

**The product was wrong.** A start has the blocks of earlier runs compared with its first partners'. In 9321 the clock was wrong at the start, so the first window chose no blocks. In 1899 the old epoch's schedule came a slot after the comparison, which had passed over the slots without a leader and counted as done.

That comparison is now due again when the window jumps by more than its length, and when the first of its slots gets a leader. Failing a page with an unscheduled dispute was the other option, but such a page would block all later ones for as long as the schedule is missing.

## 82249: a slot expired in the window

**The check was wrong.** Block 1006 outlasted a failed sync, so the node had it after the restart, and its parent was owed and ended a window later. The simulator had never been told of that commit.
The check now counts a block that is in the log at a start from the time of that start.

## 13773: an honest block came late

**The product was wrong.** Of three members, one offered everything and gave nothing. The other two restarted together, and each waited 30 s for it.
The first to turn ready then gave the second some blocks. That restarted the second's wait, so it served nobody for 60 s, and a block that only it held left the first one's window.

[An earlier fix](a-peers-word-in-repair.md) meant a matched peer's delivery to earn only a second for 10 MB. It did so by leaving the block's leader out of the count of possible liars.
But under a third of three members is nobody, so no block was ever in doubt. The same went for any cluster with more awaited peers than liars.
Now only an awaited peer's delivery restarts the wait.

## 26249: ready too early

**The check was wrong.** A peer answered a poll, restarted, and answered the survey with "catching up". The contract counts such a peer as holding nothing.
The check still counted what it had held beyond the poll. Fixed in 067c68d.

## 95154: ready too early

**The product was wrong.** A node restarted under a silent host, so its first polls ended at 1024, and its partners named 1029. Surveys brought the offers in between.
Until the tip reaches such a slot, a partner counted as ahead only while it offered something beyond the window. The blocks that came moved the window over 1026 and 1028, which a forger had been asked for, but not over 1029.
So those two were neither beyond the window nor in a debt. Now any offer from the window's start on counts.

## 20967: a gap for the current slot (not fixed)

A log of 768 KiB was stopped in slot 1027 with three fragments of that slot, which it logged as a remnant. The next start trimmed the segment, with three events that a filling consumer had not read.
An overtaken consumer gives up every slot that is open at the oldest checkpoint, since its first ranges may be gone (`skip_slots_before`). A checkpoint calls a slot open once it has any record.
So the consumer got a gap for 1027, though no range of it had been logged. If the block completes, it comes as `late`.

It takes a consumer that asked for gaps, and a log that trims a slot's first record before that slot is over. Neither option was built:

| Option | Why not yet |
| --- | --- |
| The checkpoint says which open slots have had a range | It changes the log's format |
| Keep such slots as orphans at index 0, as a live start does | Each overtaken consumer would get `abandoned: lost` for the slots at the cut, where it now gets one gap |
