# 6009: a subscriber that has left keeps an observer from mending a gap

Status: fixed

Found by a model that tested the fix of [bug 6003](6003-an-observers-search-overwrites-its-log.md). It is what that leaves of [bug 5602](5602-observer-never-mends-a-gap.md).

**How it shows.** One `keelway tail` is stopped at once on an observer's full log. 20 blocks that the upstream lacks are still a `gap` after 150 s.

**Cause.** The search logs nothing that would trim a remembered place, however long its consumer has been away.

**Why it is open.** To spare no absent consumer was bug 6003. A place could expire, but the node can't tell one that is given up from one whose consumer is about to return. We built no such limit, since a fetch still gives these blocks, and nothing brings back trimmed events.

**Test.** `departed_place_stops_search.py limit=128MiB`.

**Fix, in 0.8.** The node remembers no place, and [the log trims whoever is reading](../the-log-trims-whoever-is-reading.md). The search stops only before it would trim a newer slot. The script passes.
