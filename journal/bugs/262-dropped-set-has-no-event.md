# 262: after 32,768 drops in a slot, a set can be lost with no event

Status: fixed

It was a limit in the manual of 0.5.0, and what was left of [bug 23](023-losses-unreported.md). A model showed it on the real pipeline, but not between processes, since it takes a lying peer.

**Trigger.** A slot has logged 32,768 drops. Repair then opens another of its sets, and memory runs short.

**How it showed.** The set was dropped, and no event ever named it.

**Cause.** The limit on a slot's `drop` events did not tell a repeat from news.

**Fix.** A set's first drop is always an event. So each set that is let go is named.

**What no design can give.** Past the limit, a further drop of a set that has had its event is only counted. Repair must be free to open a set again, or replays could cost an honest block. So a lying peer can cause any number of drops, and an event for each would break the 200 MB that a slot may take of the log.
One event for many, at the slot's end, would only name the same sets again.

**Test.** `the_first_drop_of_a_set_is_reported_however_many_its_slot_has_had` fails with its planted fault.

**Cost.** Up to 16,384 more events in a slot. Each shares its commit with the set's remnant, which was logged already.
