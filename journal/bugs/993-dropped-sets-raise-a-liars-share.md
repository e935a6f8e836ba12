# 993: a liar whose sets overflow the memory delays honest ranges

Status: open

Found by the benchmarks of 0.7.0. Version 0.6.0 has a p99 of 14 to 20 ms there, and once had 56.

**Trigger.** `churn:9`: a liar opens 200,000 sets a second beside full load, on four cores with 256 MiB. A run of 6 s did not show it.

**How it showed.** Honest p99 was 56 to 172 ms, against the promised 50. No block was lost. The slowest sets waited in the socket, for 42 of their 60 ms.

**Cause of most of it.** A dropped set is charged to its slot. Once memory is full, the liar's earlier slots raise the average price so far that its new ones count as within their share, and are not put aside.
That is by reasoning and by the fix's effect. 0.6.0 had a rule for lone parity, which [the one account](../one-account.md) replaced.

**What was changed.** Late workers put off a slot of tiny sets beside a cheap slot, whatever its share. With no liar present, such a slot was already treated so.

| p99 in ms, in turn | Before | After |
| --- | --- | --- |
| Only putting them aside, on a busy machine. Slots within their share come back at once | 180, 172 | 125, 143 |
| Also keeping them there, on that machine | 102, 152 | 49, 72 |
| The same on a quiet machine | 56, 96, 172 | 17, 47, 51 |
| There, `small-sets:2` | 11.8, 12.5, 14.3 | 11.0, 13.6, 16.9 |
| There, `peak-liars:3` | 9.5, 8.2, 24 | 8.4, 10.8, 11.0 |

That machine grew slower from run to run. The change's test is `tiny_sets_wait_for_a_cheap_slot_though_a_costlier_one_has_raised_their_share`.

**What is left.** One run still missed the promise. In the liar's turns the workers took up to three cores before the change, and a ninth of that was spinning for locks.

On four quiet cores with AVX-512 and the log in memory, three runs had a p99 of 17, 30 and 33 ms. Nothing was changed for that, so the margin is still thin. A run on a busy disk led to bug [4402](4402-stall-passes-memory-limit.md).

## With the ring and the sieve

`churn:9` had a p99 of 18 ms on a quiet machine with AVX2, and 28 on a busy one with AVX-512. Both keep the promise, but so did the last three runs before, and nothing was changed for it.

## With cheaper turns

One run of `churn:9` with [cheaper fair queues](../cost-of-a-set.md), on a busy machine with AVX-512, had a p99 of 20 ms on 1.27 cores. That is no proof of a fix.
