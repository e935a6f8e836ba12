# 12507: on a crowded disk a node passes `status`, but can't lead

Status: open

Found by a model testing leading on a full disk.

**Trigger.** The log has wrapped, and another program takes all free room: once on XFS, or again and again on ext4.

**How it shows.** The node logs on and is ready. `MayLead` says yes, but every `Produce` gets `not_stored`. `status` exits with 0, and warns only that late blocks and fetches may fail.

**Cause,** by reading. Each begun slot makes a new file (`produce/src/note.rs`), which gets no room from the log.

**A fix to try.** Set the note's blocks aside at the start and overwrite them in turn, as for `takeover`. Report a failed note in `status` and `MayLead`.

**Test.** `crowded_disk_stops_leading.py`.
