# 9863: one hostile seat can make the status report a missing ancestor

Status: open

Found by a model that read the code.

**Trigger.** A key holds a seat for nine rounds or more, and builds on a block of its own that it has not finished.

**How it shows.** `status` and `ancestor_missing` report that block, and fail if a host or a follower is attached. That is true of the seat, but no node can mend it, and it can hide another seat's missing ancestor from the status. Streams and readiness are not affected.

**Cause.** An ancestor counts as missing once most of its seat's newest 16 blocks descend from it. With one seat those are by three leaders or more, but a seat may stay with one key.

**A fix to try.** Report it only if the blocks that descend from it have another leader than its own.
