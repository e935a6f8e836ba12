# 382: a late block repeats to `forward-to` the sets that the log has trimmed

Status: open

The fix described here is commit f3633f1, which was reverted with its tests. With it, the audit's `splits` saw 28 fragments relayed twice, probably since 381's fix sends a fragment once alone and once inside a late proof. The other four fixes shared that commit. To put them back, take the mended test of 384 from 4d727de.

**Found by** a model testing the fixes of 212 and [217](217-outage-over-a-log-stops.md).

**How it showed.** A slot expired with some whole sets, the log trimmed those, and its block came late. The `forward-to` address got those sets twice, in 6 of 6 runs.

**Cause.** Only the log knew that a whole set had been passed on. A closed slot left its marks only if it had an unfinished set.

**Fix.** A slot leaves its marks if it closes while it wants a block. The sequencer adds the logged sets to them, since the marks of whole sets don't outlast a restart. Complete slots no longer leave any.

**Test.** `the_owner_knows_that_an_expired_slots_whole_sets_were_passed_on` fails with its planted fault.

**Cost.** More expired slots share the 1 MiB of marks. Past that, and after a crash, the node still sends what it does not know to have sent.
