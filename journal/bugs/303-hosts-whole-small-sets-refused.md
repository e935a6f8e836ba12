# 303: a host with unfinished slots is refused whole small sets

Status: fixed

Found by a model testing the fix of [bug 195](195-hosts-sets-starve-other-blocks.md), which caused it.

**How it showed.** The host had left four 40 MB slots unfinished. It then submitted whole sets of 2:2, 1:1 or without parity. Up to 20 calls of 20 got `partly_taken`, with 298 of 512 MiB in use.

**Cause.** A slot counted as unfinished once it held 512 KiB. That included the sets of the batch in hand, and those that only waited for a search. One batch of small sets is more.

**Fix.** When a worker has finished a batch of the host's, it notes the sets that still lack fragments. Only those count, and a slot may have eight, since the ends of batches cut sets in two.
[Bug 302](302-hosts-slots-starve-others-at-256-mib.md) has the rest of the rule.

**What failed.** With 16 sets for each slot, three unfinished slots used up the room for whole sets in the test's pool of 32 MiB.
A timer was not used to tell which sets are unfinished, because a worker can lose its core in the middle of a batch.

**Test.** `a_host_with_unfinished_slots_is_refused_no_set_that_comes_whole` fails without the fix. The finder's script passes, also after seven unfinished slots.
