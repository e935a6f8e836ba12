# 10: a node that starts before slot 0 never gets the first blocks that it misses, and names no gap

Status: fixed

**Found by** a model that tried other projects' public bug reports on this one.

**How it showed.** Members started before a chain's launch. One was then down for two windows. It never got the first window's blocks, though every peer had them, and its `oldest` and `live` consumers got no event for them.

**Cause.** A new log begins at the tip, and logs that as its floor. `move_floor` took tip 0 for "no tip", so it logged none before slot 1. The log then began at whatever tip the node had when it came back.

**Fix.** A tick without a tip is now `WindowState::Unknown` ([bug 1](001-restart-abandons-newest-slots.md)), so slot 0 is a tip like any other. Removing the comparison was not enough: a replay's window also had tip 0, and its log would have begun there, with a gap
from slot 0 up to the capture. So a window says where a new log begins, in `new_log_floor`, and a replay's says nothing.

Two other zeros were named as the same mistake: `final_below == 0` in the sequencer and `owed_below > 0` in a subscription. Both are bounds, below which no slot lies when they are 0, so there zero and "none" mean the same.

**Tests.** `a_log_that_began_before_slot_0_lacks_the_chains_first_blocks` failed with the comparison put back. The script `first_slots_never_filled` passes on real processes.

**Cost.** None. A log that an older release began keeps the floor that it has.
