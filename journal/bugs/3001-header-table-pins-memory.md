# 3001: HPACK's table pins an API connection's read buffers

Status: open

Found by the model that fixed [2008](2008-unread-frames-pin-memory.md), by reading the `h2` crate for the same mistake.

**Trigger.** A client adds many short `:path` values to the connection's header table, with 16 kB of other frames after each.

**How it shows.** 96 local connections grow the process by 100 MiB, about twice what they are charged. By reading, up to 3.5 MB for each is possible.

**Cause.** `h2` copies ordinary headers, but keeps `:path` and `:authority` as slices of the read buffer. The table holds 110 of them.

**Fixes to try.** A table of size 0 is not enough, since `h2` 0.4.21 shrinks its table only when the client says so, and does not insist on that. Counting paths in the service misses those of malformed calls. That leaves a copy inside `h2`, or a second HPACK decoder in front of it.

**Test.** `header_table_pins_memory.py`.

**Tried.** A table of size 0 (ab6464d0). `h2` shrinks it only when the client says so, so the node hung up on a client that went on filling it. The same connections then took 15 MiB.
Removed for [bug 5311](5311-proxies-lose-their-connection.md). What is left is a copy inside `h2`, or to rewrite each client's first header block so that it empties the table.
