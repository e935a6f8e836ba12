# 522: a late block that a clean stop cuts short is forwarded twice

Status: fixed

**Found by** a model reading 0.6.0, and then shown on real processes.

**How it showed.** A member with `forward-to` got SIGTERM when it had forwarded a quarter of a late block of 30 MB. After its restart it fetched the block again, and forwarded all of it.

**Cause.** A late set was held against a closed slot's marks, but left none. In a gap's slot it left marks, which a stop did not store, since the slot had no unfinished set.

**Fix.** Late sets leave [marks](../marks-of-old-slots.md) in both cases, and a stop stores them. Once the node is stopping, it neither forwards nor logs a further step of the block, since the marks may have been stored.

**Test.** `a_late_block_that_a_stop_cuts_short_goes_on_where_it_was` fails without the fix.

**Cost.** Late blocks share the 1 MiB of marks.
