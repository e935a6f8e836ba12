# 13304: damage that leaves a commit's copy beyond mending erases the commit

Status: open

Found by a model testing the fix of [bug 11006](11006-damaged-copy-erases-its-commit.md).

**Trigger.** The node dies within 0.5 s of a commit, so that no seal follows. Damage then hits that commit, and leaves its copy beyond mending. That is so if the copy is wiped, if the same bytes are wrong in both, or if two bits are wrong in the copy's lengths and offsets.

**How it shows.** A start takes the commit for a torn tail, and uses its events' numbers again. `log verify` finds nothing.

**Cause.** A power cut can tear both a commit and its copy, and must need no operator. Only the copy's checksum, or a fault in a first sector that was surely written, tells damage from that.

**What is fixed.** As found, any two bits in the copy's first sector often sufficed, since a bit in its own fields was not tried together with the commit's bytes. Now the fields that are known are put in, and each bit of the others is tried with those bytes.
The test is `two_bad_bits_in_a_copy_and_one_in_its_commit_erase_nothing`.

**What could be done.** A checksum and the commit's position in each sector of the copy would show any fault within a written sector. That is a new format. Sectors that are wiped in both places are the very bytes of a power cut, so no design can tell those.

**Script.** `wiped_copy_erases_commit.py`.
