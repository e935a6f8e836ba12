# 3001: HPACK's table pins an API connection's read buffers

Status: fixed

Found by the model that fixed [2008](2008-unread-frames-pin-memory.md), by reading the `h2` crate for the same mistake.

**Trigger.** A client adds many short `:path` values to the connection's header table, with 16 kB of other frames after each.

**How it showed.** 96 local connections grew the process by 85 to 100 MiB, about twice what they are charged.

**Cause.** `h2` copies ordinary headers, but keeps `:path` and `:authority` as slices of the read buffer. The table holds 110 of them.

**Fix.** The server asks for a table of size 0. `h2` 0.4.21 shrinks it only when the client says so, so the connection's reader follows the header blocks without decoding them. It hangs up on a client that adds to a table with room after the connection's first 96 KiB. Flow control keeps a client under that until it has read the settings. The same connections now grow the process by 15 MiB.

| Not built | Why |
| --- | --- |
| Demand the new size at the start of the next header block | A client that never uses the table need not send it. |
| Count the entries that pin a buffer | An honest client has one for each method, which is already more than a connection pays for. |
| Count paths in the service | It misses those of malformed calls. |
| A copy inside `h2`, or a second decoder before it | The first is a fork to maintain, and the second rewrites every call's frames. |

**Cost.** Each call sends its path, content type and token in full, which is about 100 to 200 bytes. A client that ignores the setting loses its connection. `grpcio` 1.86 and Node's `http2` each kept theirs through 18 MB of calls whose headers all differed.

**Tests.** `the_table_takes_entries_only_in_the_first_flight` and the two beside it, and `header_table_pins_memory.py`. With `empties=6`, the client obeys late and must be kept.
