# 382: a late block repeats to `forward-to` the sets that the log has trimmed

Status: fixed

**Found by** a model testing the fixes of 212 and [217](217-outage-over-a-log-stops.md).

**How it showed.** A slot expired with some whole sets, the log trimmed those, and its block came late. The `forward-to` address got those sets twice, in 6 of 6 runs.

**Cause.** Only the log knew that a whole set had been passed on. A closed slot left its marks only if it had an unfinished set.

**Fix.** A slot leaves its [marks](../marks-of-old-slots.md) if it closes while it wants a block. The sequencer adds the logged sets to them, since the marks of whole sets don't outlast a restart. Complete slots no longer leave any.

**Test.** `the_owner_knows_that_an_expired_slots_whole_sets_were_passed_on` fails without the fix. `old_slot_gets_news.py how=trimmed` fails on 0.6.0, and passes.

**Cost.** More expired slots share the 1 MiB of marks. Past that, and after a crash, the node still sends what it does not know to have sent.
