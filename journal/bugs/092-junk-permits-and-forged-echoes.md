# 92: a junk permit voids the real one, and forged echoes stop the leader's repeat

Status: fixed

Found by a model testing the manual's known limits (`junk_permit_stops_substitute.py`, `forged_echoes_hide_lost_set.py`). Substitutes passed on 8 to 15 of 27 permitted fragments, and a leader repeated 0 of 24 lost sets.

**Cause.** Both let unchecked bytes stand for checked ones. A substitute remembered a failed permit for its whole run. A leader counted as an echo any packet that parsed and named a position.

**Fix.** A verdict is remembered for the permit's own bytes. An echo must equal the fragment that was sent. If memory was short and the leader kept only other positions of the set, it must have the set's signature.

**Tests.** `a_junk_permit_does_not_void_the_real_one` and `a_forged_echo_does_not_hide_a_lost_set`. Each failed with its fix taken out. Both scripts pass.

**Not changed.** A relay that truly echoes to the leader and sends to nobody else looks honest to the leader, and its positions are left to repair. Only acknowledgements from other members could show it. That was not tried.

**Cost.** A forger who has a set's authentic fragments first can cause one signature check for each, where it was one for each run.
