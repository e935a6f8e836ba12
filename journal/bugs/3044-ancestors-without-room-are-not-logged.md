# 3044: `Follow` gives a `block` that is not logged, to spare a subscriber's place

Status: fixed

Found by a model testing the fix of [2010](2010-catching-up-trims-unread-events.md), whose cost it is.

**How it shows.** A subscriber left off near the oldest part of a full log. After a restart, a follower got 12 ancestors, and after a kill the log had none of them. Their bytes were right.

**Cause.** To log them would trim events that the subscriber is promised. The contract lets a `block` go unlogged only if it is trimmed, conflicted or another version.

| Design | What it costs |
| --- | --- |
| Log them (6c29d806) | The subscriber loses events. That is bug 2010. |
| Hold them until there is room | The validator stalls for up to 30 s after a start, and for as long as a connected subscriber does not read. Built in 0efe4279, and removed for [bug 4204](4204-stalled-subscriber-holds-follower.md). |
| Give them unlogged, checked whole | A node that crashes must fetch them again. This is the present one. |

**No design keeps all the promises.** In the script, the subscriber has 30 blocks unread, the follower lacks 12 others, and each has 1.5 MB.

1. For 30 s after a start, the subscriber's place is spared (P18), so the 30 stay on the disk.
2. The follower gets every ancestor (FO2), and no consumer slows another (FO18, and section 4 of the contract), so it gets the 12 within that time.
3. Each `block` is durable (FO16), and the oldest data goes first (D6), so the 12 are on the disk too.
4. The log and fetched blocks together keep within `log-limit` (D6), which holds 37.

For any limit, a longer outage gives the same. A synced file beside the log counts against that limit too. One that each ancestor overwrites would be durable for a moment, and leave the follower with the same loss.

**What the node says.** Such a `block` has [the mark `unlogged`](5301-an-unlogged-block-looks-durable.md).

**Test.** `idle_subscriber_makes_blocks_undurable.py` is expected to fail.

**Fix, in 0.8.** The first premise is withdrawn, and [the log trims whoever is reading](../the-log-trims-whoever-is-reading.md). `idle_subscriber_makes_blocks_undurable.py` passes.
