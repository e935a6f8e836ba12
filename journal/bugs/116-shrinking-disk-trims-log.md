# 116: on a disk whose size shrinks, restarts trim the log far under its floor
Status: fixed

**Found by** a model testing suspected faults, on a tmpfs that was resized as a ZFS dataset is. ZFS itself was not tried.

**How it showed.** Ten restarts took a log of 59 MiB to 4 MiB. Its floor less three segments is 17 MiB.

**Cause.** Each start took 7/8 of the disk's size as the limit, and the limit binds the peak and the floor. A small log's peak was not even saved.

**Fix.** A log whose limit is most of its disk saves its peak, and the disk's size never takes the limit below a saved peak. The margin then trims the log to its floor, as on any crowded disk.
The limit allows for the summaries' share, or each restart would still take 1/64. If no peak was saved before the disk shrank, the first such start can lower it by an eighth, or to what the disk then holds.

**Test.** `restarts_on_a_disk_that_shrinks_keep_the_log_at_its_floor`. I saw it fail with the peak left unsaved.

**Script.** `shrinking_disk_trims_log.py`: passed once. The log stopped at 22 MiB.

**Cost.** On a small disk, one more block, which is written as the log grows.
