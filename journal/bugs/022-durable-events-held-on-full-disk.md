# 22: a durable event is held back while a later commit meets a full disk
Status: fixed

**Found by** a model following leads, in 4 of 69 stalls of a slow disk.

**How it showed.** A connected consumer lacked an event for 5 s or more, which a new subscription got.

**Cause.** The report's guess was right. A retry writes the waiting commit and then the pending records. If the first found room and the second did not, the error skipped the announcement, and so did each later retry.

**Fix.** A retry that has made anything durable returns that first. The next one reports the full disk.

**Test.** `a_commit_that_found_room_is_announced_though_the_next_finds_none` gives room for just one of two commits. I saw it fail without the fix.

**Script.** `durable_events_held_on_full_disk.py` showed the fault in one run without the fix. In two runs with it, it showed none, but did not pass either: it timed out while it waited for the node to stall.
Its control times out in the same way on 0.5.0, probably because a log at its floor reuses its files and does not stall. So the test is the evidence.

**Cost.** None.
