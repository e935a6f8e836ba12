# 994: a subscriber that does not come back delays catching up

Status: open

Found by the audit's scenarios `cluster`, `big-blocks` and `sized-log`, which failed in four runs of four. It is the cost of [bug 415](415-catching-up-outruns-a-consumer.md)'s second fix, which we had accepted without running them.

**Trigger.** A subscriber left off near the oldest part of a full log. The node restarts, and has over 1/64 of its log to fetch.

**How it showed.** The audit failed with "node 5 is not ready after 30 s". That node served live blocks at once, and fetched one missed block within 60 ms. It fetched the other, which the new ones descend from, after 30.0 s. No block was lost.

**Cause.** For 30 s, the node fetched nothing that would bring the trim near a remembered place. The audit's sleeping consumer holds such a place, as a `tail` that was run once would.

**What was changed.** The wait is now 6 s, twice what bug 415's tests need. A subscriber that is far behind and takes longer can again get `too_old`, as on 0.6.0 and as the guarantees allow.
It can get those blocks by `History`, while a stalled validator can do nothing. The 6 s are still a stall, so the bug stays open.

**A fix to try.** During the wait, give the missed blocks to followers without logging them, as for an ancestor that the log can't take.
