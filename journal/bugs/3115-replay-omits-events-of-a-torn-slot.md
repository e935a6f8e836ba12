# 3115: `replay` omits the events of a slot that had a torn set

Status: fixed

Found by a model testing the log.

**How it showed.** A capture brought a torn set back and finished its block. The replay logged three ranges and `block`, and printed only `late`. No release has it.

**Cause.** Since the fix of [bug 2309](2309-tools-miss-a-torn-block.md), the replay ended the slot as soon as it met the earlier run's torn range. That `abandoned` had the old range's number, so it was not printed.

**Fix.** An earlier run's events wait from the torn range on. If the set is back by the slot's next range, all comes as it was logged. Otherwise `abandoned` is printed in place of that range, and `late` follows once the block is whole.

**Tests.** `a_replay_that_goes_on_from_a_torn_set_prints_what_it_logs_or_that_the_slot_is_lost`, and `replay_skips_events_of_torn_slot.py`.

**Cost.** The ranges that waited are read in one batch, so up to one block is in memory at once.
