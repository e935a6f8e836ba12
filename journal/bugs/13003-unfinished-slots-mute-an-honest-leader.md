# 13003: a crash in mid-round stops prompt repair of an honest leader

Status: fixed

Found by a model testing the fix of bug 10301. No release had it.

**How it showed.** A leader's host left one round's four blocks unfinished, and its uplink lost 75% of its datagrams. Of its later blocks, a sixth to a third came over 2 s late. When it died, up to 18 reached nobody.

**Cause.** A leader with four stuck slots got no nudges at all, even for new slots. Slots that can never finish stay stuck for a window.

**Fix.** Nudges are spaced out, and never stopped. Those of one leader wait for the next multiple of a spacing, which is 10 ms for each of its stuck slots, and at most 500 ms. So they coincide, and one poll covers them all.
The blocks above then took 0.4 to 0.6 s at p90, against 5 s, and none was lost.

**What it cost.** Six members ran beside four seats of 16 that finished no block, in one run each on shared cores.

| Rule | A member's polls a second | Its cores |
| --- | --- | --- |
| None (ac700273) | 43 | 0.47 |
| No nudges | 2 | 0.49 |
| Spaced nudges | 10 | 0.46 |

Those runs took 25 s, and did not show bug 10301's cost in CPU at all. Catching up beside such seats was not timed again.

**Rules that were not built.**

- Mute only the stuck slots. A hostile seat makes twenty new ones a second, and most of a slot's nudges come in its first 500 ms.
- Mute a leader until it finishes a block. That block would wait for a regular poll, and in a large cluster few nodes would ask its leader.
- Give each leader a budget of polls. Its stuck slots would use up what its new ones need.

**Tests.** `a_leader_that_left_four_slots_unfinished_still_has_its_next_one_repaired_promptly`, and that of bug 10301.
