# 11033: a remote reader gets the `block` of an ancestor that is not durable

Status: open

Known from reading, and shown by a model testing the clients.

**How it showed.** While the node's disk hung, a follower with the read token got a recent ancestor, marked `unlogged`. The contract allows that only for a block that the log can't take.

**Cause.** A read token must not pick which version of a slot the log keeps. So a reader's search logged nothing, and gave whatever it found.

**Fixed part.** If the slot is within `window-behind` of the tip and the log would take the block, the search leaves it to repair. `a_reader_gets_a_recent_ancestor_only_from_the_log` tests that. If no peer lists the block, the reader now waits until the slot is older.

**What is left.** An older ancestor still comes `unlogged` to a reader, though the log would take it for the host. Repair may never fetch that one, so the reader can't be left to wait for it. To log it would let the read token change the log, which `an_ancestor_is_logged_for_a_remote_host_but_not_for_a_reader` forbids. One of the two promises has to give way.
