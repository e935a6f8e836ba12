# 340: what a set shows after its first drop can be forgotten

Status: fixed

It is what is left of [bug 68](068-conflicts-lost-past-some-bounds-untried.md), and 0.5.0 has it too. A model that compared the manual with the promises found it.

**Trigger.** Over 16 times in one slot, a set that was dropped gets a fragment that shows more of it, and is dropped again. The leader then signs a set that conflicts only with that fragment.

**How it shows.** No `conflict` comes, unless that fragment comes again. The two sets can't both be delivered, because completing the first brings its facts back.

**Cause.** A dropped set's evidence moves to the log. Each set's first remnant was always logged, with up to two fragments, but a slot logged only 16 further ones.

**Fix.** Every drop that brings news logs a remnant, which is one fragment and replaces the set's last. Two facts make that fit:

- The network's packets open a slot's sets at most 32,768 times. One fragment for each opening is as much as two for each of 16,384 sets.
- A parity fragment shows a set's root, chained root and all its indices. Data beside it adds only the parent offset and the end marker, and one witness of each serves the slot. So only those two sets, set 0 and a slot's first 256 logged fragments keep both.

| Other option | Why not |
| --- | --- |
| Both fragments at each drop | 84 MB where remnants took 42. The worst slot [already logs 183 MB](090-slot-logs-over-200-mb-untried.md), and none may pass 200. |
| The newest fragment of each set in memory | 25 MB a slot, and liars lead 55 slots of a window. The set was dropped because memory had run out. |
| A scratch file for each such slot | 40 MB a slot that `log-limit` would have to cover, and a second store to make safe against crashes. |

None of those was built. This file once ruled out the log, at 98 MB. That guess gave each data index a drop, and overlooked the limit on openings.

**The first fix left a part.** Repair and a replay can open sets past the network's limit. From 33,280 logged fragments on, only a set's first drop was logged, and after 2,048 more the slot was closed, which forgot all of its evidence.

Now every drop with news is logged, and the bound is on what the node takes instead. At 33,792 fragments the slot is *worn*: it expires but stays tracked, and repair asks only for its whole block, which is held against all the evidence.
Answers may still be on their way, so the owner also opens no set for repair that could take the slot past 34,816 such drops. Remnants take at most 48 MB, as before. A replay has no such limit, and logs them all.

| Other option | Why not |
| --- | --- |
| Log all that a slot can show | That is 81,920 fragments, or 111 MB. With 77 MB of sets and their padding, the slot passes 200 MB. By arithmetic. |
| Count every drop against repair | Built first. Repeats that show nothing new then shut out a slot's fresh sets, which `the_first_drop_of_a_set_is_reported_however_many_its_slot_has_had` caught. So the sequencer gives such drops back to the owner. |

**What is left.**
- A set that kept only its parity may turn out to have two parent offsets. That is then reported as `parent`, and as `bad_set` once both fragments are held.

**Tests.** `what_many_sets_show_between_their_drops_proves_a_later_conflict`, `a_drop_logs_a_fragment_only_if_that_shows_more_of_its_set` and `evidence_is_kept_for_as_long_as_the_network_can_open_sets` fail with the old limit. `a_slots_remnants_stay_within_their_part_of_the_log` checks the new one, in stored bytes and over restarts. `the_last_fragment_that_a_worn_slot_took_still_proves_a_conflict` fails with the first fix. `evidence_dropped_twice.py` passes.

**Cost.** A slot of few sets can now log as many remnants as one of 16,384 could. The records and the memory are the same. The slot of `slot_logs_over_200_mb.py` now takes 164 MB, not 183.
