# 260: History passes over a missing parent once 1,024 later far links are logged

Status: fixed

It was a limit in the manual of 0.5.0. A model found it by reading, and then showed it on real nodes.

**Trigger.** Nobody holds a block, and only a child over 32 slots above it names it. Over 1,024 later blocks name far parents too, which a lying leader can arrange.

**How it showed.** A member called History for that slot, got nothing, and exited 0. With 20 later far links it got the gap. A node that has the child in its own log was spared for 4,096 runs of parents.

**Cause.** Each checkpoint listed the highest 1,024 far links, and the others counted as none.

**Fix.** What the list lets go is [shelved](../shelves.md), and read back from the log. An answer is now a page: the caller asks on after a full one. The protocol is the same, so a peer of 0.5.0 works as before.

**What is left.** Links that 0.5.0 had let go before the upgrade are not looked for. If over 1,024 different ids are named for one slot, the slot is a gap, but not under each id.

**Tests.** `every_far_link_of_the_log_is_listed_a_page_at_a_time` and `a_missing_parent_is_named_however_many_far_links_come_before_its_own` fail with their planted faults. The script that showed it passes.

**Cost.** A request for old links reads one checkpoint for each 512 links or more. Each further page counts against its lister's 20 s, so made-up pages end.
