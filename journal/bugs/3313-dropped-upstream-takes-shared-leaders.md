# 3313: dropping an upstream deletes leaders that another also gave

Status: fixed

Found by a model testing the fix of [3305](3305-dropped-upstreams-leaders-stay.md).

**Trigger.** An observer's first upstream is taken out of the config while its second is down. It takes no block until the second answers.

**Cause.** Only the best giver of each slot is noted.

**Fix.** `upstream-notes` has, for each upstream, the slots for which it has named the stored leaders. A change of those leaders, or a replaced delegate, takes that back. A start hands a dropped upstream's slots to the best one that backs them, and revokes only the rest.

**Tests.** `dropped_upstream_takes_shared_leaders.py`, and `a_dropped_upstreams_slots_go_to_one_that_still_names_their_leaders`.

**Cost.** A new kind of line, which earlier releases skip, and one more small write for each upstream and piece. After a correction, the other upstreams back the new leaders within a minute.
