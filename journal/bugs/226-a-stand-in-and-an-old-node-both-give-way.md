# 226: a stand-in and a node of 0.5.0 give way to each other

Status: fixed

**Found by** a model testing the first fix of bug 154, before any release had it.

**How it showed.** The node of 0.5.0 that had taken over came back on an empty folder. It displaced the running member, or both became spares, in 7 runs of 10.

**Cause.** That fix took any node of 0.5.0 at the takeover's address for the takeover. One with an empty folder also gives way to the stand-in's own, earlier takeover, in the same greeting.

**Fix.** The stand-in no longer guesses. Before it answers such a node, it calls it and claims a takeover one below the reported one. A node of 0.5.0 compares that with its stored takeover even while it joins.
If it has the later one it stays, and the stand-in gives way. Otherwise its reply already says `spare`.

A node of 0.5.0 also gives way once a member answers it. So the stand-in never gives way to a run that it has answered as the member, as when its call failed.

**Not taken.** Taking the place back if the other node turns out to be a spare. A running spare must never promote itself.

**Test.** `a_stand_in_gives_way_to_a_takeover_that_an_earlier_release_hides_while_it_joins` now also has the empty folder and a call that fails.

**Cost.** One call for each greeting from such a node, until one of the two has given way.
