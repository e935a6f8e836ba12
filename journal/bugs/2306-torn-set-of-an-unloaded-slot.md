# 2306: a torn set can't return in a slot that a start leaves unloaded

Status: fixed

Found by a model testing power cuts.

**How it showed.** After a second restart with a crowded window, a torn set came every second and stayed torn.

**Cause.** The start marked the torn sets as unfinished before the slot was loaded. Loading then told the owner that every set was finished.

**Fix.** They are marked whenever the owner is told of a slot's sets.

**Tests.** `a_torn_set_comes_back_in_a_slot_that_a_start_has_left_unloaded`, and `torn_set_of_unloaded_slot.py`.
