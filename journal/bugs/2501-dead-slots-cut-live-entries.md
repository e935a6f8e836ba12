# 2501: slots that never finished make the entries drop every later block

Status: fixed

Found by a model testing followers and remote clients, at 6c29d806.

**Trigger.** Slots stop amid a batch, by loss or because their leader lies, until those batches take 8 MiB.

**How it showed.** A client of `SubscribeEntries` got none of the next 20 honest blocks in full, and no error.

**Cause.** `Follow` ends no slot by a timer, so dead slots kept their bytes. At the limit the feed gave up the slot with the largest unfinished batch, which was the live one.

**Fix.** The feed gives up no slot for want of memory. The slots that have waited longest let go of their bytes, and keep only where those are. If such a batch ever ends, they are read from the log, once.

| Option | Verdict |
| --- | --- |
| Give up the slot that was fed least recently | A liar who fills 8 MiB in 80 ms would cost an honest slot that waits for repair its entries. |
| Charge each leader for its own | A dozen liars leave an honest batch 700 kB, and the feed promises 4 MiB. |
| Read the bytes again | Chosen. No guess about who is honest can lose anything. |

**Cost.** Such a read holds up the feed, for the length of one batch's read and, if its sets were early, their sync.

**Tests.** `slots_that_stop_amid_a_batch_cost_no_other_its_entries_and_give_theirs_if_they_go_on` times out without the fix. The script is `entries_dead_slots_cut_live_ones.py`.
