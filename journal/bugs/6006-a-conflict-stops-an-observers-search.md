# 6006: one equivocation stops an observer's search for older blocks

Status: fixed

Found by a model that recorded clients' calls under faults.

**How it showed.** As in [bug 5602](5602-observer-never-mends-a-gap.md), but the observer had logged the losing version of a later slot. 19 blocks of the chain were still a `gap` after 60 s.

**Cause.** It sought only the newest missing ancestor. That was the winning version, which its log can't take.

**Fix.** It goes on below such a block, to the missing one from which most of the 16 blocks before it descend. If there is none, it follows the logged version's ancestors.

**Not chosen.** To fetch the winning version would give its true parent. But the node would have to keep that, or fetch the block again for each search.

**Cost.** A liar whose losing version names a false parent can make the observers that logged it search in vain every 16 s, for up to 4,096 blocks.

**What remains.** Such a version within eight blocks of the hole still hides it, until a follower asks. We know that only from reading.

**Tests.** `conflict_stops_observers_search.py`, and `a_hole_is_found_below_a_slot_with_another_version`.
