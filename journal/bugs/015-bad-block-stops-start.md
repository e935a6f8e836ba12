# 15: a block that reads as EIO stops every start, even in an index or an unused file
Status: fixed

**Found by** a model testing the log, on btrfs with one bit flipped on the device.

**How it showed.** Each start exited with "Input/output error", for a block in the last index, in the spare file or in one set.

**Cause.** Only a wrong checksum counted as damage, and a start reads 4 MiB at a time, so one bad block failed them all.

**Fix.** After `EIO`, `SegmentFile` reads the range again block by block, and gives zeros for a block that fails again. The checksums then confine the damage, for every reader. Other errors are passed on as before.
The scan is also told which blocks those were, and never takes their commit for torn. So a start still refuses if such a block is where the next commit or segment would begin, since it may hold one.

**Test.** `a_block_that_cannot_be_read_spoils_its_own_records_and_is_never_a_torn_tail` fails each block of three files in turn. I saw it fail without the fix.

**Script.** `bad_block_stops_start.py`, with `what=index`, `spare` and `set`: passed.

**Cost.** None on a sound disk. A failed read of 4 MiB becomes 1,024 small ones.
