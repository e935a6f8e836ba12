# 12110: a disk that fills suddenly makes the log forget its floor

Status: fixed

Found by the simulator, with seed 52710494.

**Trigger.** The log grows past twice its least floor, and another program fills the disk before the next measurement. That program then takes each byte that the log frees, and the node restarts.

**How it showed.** The log shrank to an eighth of its largest size, where half is promised however often the node restarts. The check was right.

**Cause.** The file `peak` was first made once the floor depended on it, and by then there was no room for it. The next start took the halved log for the largest, and gave up half again.

**Fix.** A log whose limit is large enough for the peak ever to matter saves it from its first segment on. Later saves write over that block, and need no room.

**Tests.** `a_disk_that_fills_before_a_grown_log_is_measured_does_not_cost_it_its_floor`, and the seed in `a_restart_on_a_full_disk_does_not_forget_how_large_the_log_was`.

**Cost.** One small synced write for each segment of the log's first 512 MiB, in the background. A copy-on-write file system that is completely full may still refuse a save, and the floor then goes by the one before.
