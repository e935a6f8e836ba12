# 142: on a small log, many skipped slots make the node abandon every live block
Status: fixed

**Found by** a model testing the fix of bug 114, which keeps more holes in each checkpoint.

**How it showed.** With a log of 4 MiB and 18,000 skipped slots, 12 of 12 honest blocks were abandoned as `expired`. Version 0.5.0 delivered them.

**Cause.** The checkpoint was as large as a segment, so every commit started a new one. The log held only its last 14 commits, and trimmed a block that took more while it was open.

**Fix.** A segment ends only once it has as many bytes of records as of checkpoint, or half a segment of them. After a restart the newest checkpoint's size is not known, which can end one segment early.

**Test.** `a_checkpoint_that_fills_its_segment_leaves_room_for_records` in `crates/log`. I saw it fail without the fix.

**Script.** `holes_swell_checkpoint.py`: passed once, with 12 of 12 blocks.

**Cost.** Such segments are larger than 1/16 of the log, and most of such a log is still checkpoints.
