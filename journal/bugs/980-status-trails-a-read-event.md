# 980: the status names a next event that a consumer has already read

Status: fixed

**Found by** a model's record check, in one of eight runs. By reading, 0.6.0 has it too.

**How it showed.** `log.next_seq` was not above the number of an event that had been read 2 ms before the call began.

**Cause.** A subscription can read a commit as soon as it is durable. The ledger's thread counts it only after it has woken the consumers, and may lose its core in between.

**Fix.** Subscriptions note the highest event that they give, and the status never says less than the one after it.

**Not chosen.** Counting before the wake would leave a gap, since another thread may have written the commit. Counting before the write would put the status's lock on the path of every set.

**What stays.** The other counts, such as `blocks`, can still trail for that moment.

**Test.** `the_status_counts_an_event_as_soon_as_a_consumer_has_it` holds the ledger's thread inside the wake. It failed before the fix.
