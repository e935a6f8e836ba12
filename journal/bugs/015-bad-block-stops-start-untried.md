# 15: an unreadable disk block stops every start

Status: open

Found by a model testing the log.

**Trigger.** A block of the log's files reads as EIO, even in an index or an unused file.

**How it showed.** Every start exits 2.

**Cause, by reading.** Only wrong checksums count as damage (log/src/scan.rs, keeper.rs). A read error ends the start.

**Proposed fix.** On EIO, read again block by block, and treat bad blocks as bytes that fail their checksum, but never as a torn tail. Nobody has tried it yet.

**Test.** `bad_block_stops_start.py what=index`, `bad_block_stops_start.py what=spare`, `bad_block_stops_start.py what=set`, in testing/known-issues/scripts. CI runs them and expects them to fail.
