# 991: past its schedule's end, a node compares its whole log again in each slot

Status: fixed

Found by the simulator, as seeds 11556 and 17998 at 6c29d806.

**Trigger.** The window has moved past the last slot whose leader the node knows.

**How it showed.** The node asked four peers for the first pages of its log, again and again. It never got to a later block of which a peer had another version, so that conflict went unreported.

**Cause.** The polled window is empty there. Two empty windows never overlap, which counted as a jump of the clock, after which all old blocks are compared.

**Fix.** An empty window is no jump. The first one that has slots again is.

**Test.** `a_window_that_moves_on_past_the_schedules_end_has_nothing_compared_until_the_next_comes`.
