# 128: after one short outage of a peer, a fill makes its node download blocks without end

Status: fixed

**Found by** a model testing the clients.

**How it showed.** With all 78 blocks (7 MiB) given, the node downloaded 304 MiB in the next 40 s.

**Cause.** While the holder was down, History named the whole range in a gap, so its skipped slots counted as missing, and nothing ever took that back. Each call for one fetches up to 32 blocks past its range to read their parents.

**Fix.** A missing slot that History later passes over is asked for as seldom as any skipped one, unless a block has named it as its parent or a fetch of it has failed. The cursor does not say which were named,
so a resumed fill keeps all that were missing then. What one call costs is unchanged.

**Test.** `slots_that_history_named_while_their_holder_was_down_are_seldom_asked_for_once_it_passes_over_them`, seen to fail with the fix taken out.

**Script.** fill_downloads_for_ever passes, with 8 MiB in those 40 s.

**Cost.** A fork block that History first names and then passes over waits as long as those of [35](035-fill-drops-and-starves-slots.md).
