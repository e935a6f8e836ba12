# 20: a fast clock and two early signers give a `gap` over coming slots

Status: limit

It is fixed for a clock that jumps, and for a start with a fast clock while honest packets come. What is left can't be fixed.

**Found by** reading, as a documented limit. A model testing the known limits then showed it on a real node.

**How it showed.** With a window of 15 slots and a clock 24 s fast, two leaders signed their slots of that time. The node gave a gap over 42 coming slots, and their honest blocks then came only as `late`.

**Cause.** The node takes two leaders' signatures as proof that the chain has reached the clock's slot.

**Fix.** Once the chain has borne the clock out, the tracker knows where the clock should be by monotonic time. If it is a window or more ahead of that, gaps and expiry go by monotonic time, until most of a window's slots have been signed at the new time.
A third of the leaders can't do that, and a live chain does it in half a window, before any timer has run out. A smaller jump needs no check, because a timer runs for a window from its slot's own time.

**A start with a fast clock.** Two leaders who sign for the clock's time look like a chain after downtime. But the honest leaders' packets then come from behind the window, and the node now [checks some of those](141-conflict-goes-unreported-untried.md).
For a window's length after an authentic one, it counts shares of the schedule. Liars lead at most a third of a window. Once the leaders who have signed from some slot on lead more, one of them is honest, and the chain has reached that slot.
Until the clock is within a window of that slot, gaps go by it and by monotonic time. Replaying old packets gains nothing on a live chain, where a third has signed long before a timer runs out.

**A wrong try.** I first asked for that third at every start. Simulator seeds 159 and 184 then had silent holes: a wiped node had seen several leaders, but under a third.

**What no design can do.** If no honest packet reaches the node, it sees the same as after downtime on a chain with two producing leaders. The contract asks for the gap there, since a gap waits only for a second leader, and forbids it here.
In both cases it has the same folder, the same clock and the same packets, and a lone node on the clock has nobody to ask.
One case could still be told apart. If the machine has not rebooted and the folder is kept, a stored reading of its uptime would show how short the downtime was. We have not built that: it does nothing for a first start or a reboot, and a restart would no longer cure a true jump.
The node gives the gap, and the manual says so. CI runs `fast_clock_hears_only_liars.py`, and expects it to fail.

**Tests.** `after_a_jump_of_the_clock_a_gap_takes_more_than_two_leaders` and `while_leaders_are_heard_behind_the_window_a_gap_takes_over_a_third_of_them` failed without their fixes. On real processes, `fast_clock_gaps_coming_slots` passes.
A real node that restarted with a fast clock gave the false gap before, and gives none now. One that was really down still gives its gap in time.

**Cost.** If the jump was true, as after a suspended machine, and under half of the slots have blocks, gaps come late by the length of the jump until the next restart.
So do they while old packets keep coming and no more than a third of the leaders produce.
