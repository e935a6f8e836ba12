# 12507: on a crowded disk a node passes `status`, but can't lead

Status: fixed

Found by a model testing leading on a full disk.

**Trigger.** The log has wrapped, and another program takes all free room: once on XFS, or again and again on ext4.

**How it shows.** The node logs on and is ready. `MayLead` says yes, but every `Produce` gets `not_stored`. `status` exits with 0, and warns only that late blocks and fetches may fail.

**Cause,** by reading. Each begun slot makes a new file (`produce/src/note.rs`), which gets no room from the log.

**Fix.** A start sets aside room for `begun-slots` and for a copy, and each begun slot overwrites the copy and then the note. The format is the same, so every release reads it. The copy has the name of the earlier releases' unfinished file. They rename that away at each write, so a stale copy can't stand in for a damaged note after a downgrade.

**Cost.** Three more syncs at a folder's first start. A begun slot takes two syncs, as before.

**What it leaves.** If the disk is already full at the first start of this release, or a snapshot shares the files, `Produce` fails with `not_stored` as before.

**Test.** `crowded_disk_stops_leading.py`.
