# 272: liars' 1:1 sets delay honest blocks on slow cores

Status: open

Found by a model that measured a narrowed promise again.

**Trigger.** A lone node on four cores, in a machine whose other cores are busy. Liars send one fragment of each of their 1:1 sets, at 235,000 a second, beside honest 10 MB blocks of 32:32 sets.

**How it showed.** The honest p99 was 59 ms before the second mending of bug 244, and 60 and 122 ms after it. The last run also had five slow syncs. No block was lost. Beside 5:1 sets it was 42 and 35 ms.

**Cause.** Not traced. It is not the work that bug 244 took out of the lock, since each of these packets opens a set. On these cores a small set costs [about 75 µs](082-small-sets-parity-last.md), so four of them can take under a quarter of this flood.
The rest is put aside, but only once the wait in the sockets has grown, and honest packets wait there too. The honest p50 was 23 to 35 ms, which fits that.
[Shards](../shards.md) did not change it: one run each on a busy machine gave 28 ms before and 31 after.
At 6c29d806, three runs on a quiet machine had a p99 of 32 to 34 ms, and one on a busy machine 74.

**Proposed fix.** Trace the wait. If it is in the sockets, put a dear slot's packets aside by what its sets cost in all, before any wait grows.

**Test.** `tiny_lies_delay_blocks.py`, in testing/known-issues/scripts. CI runs it and expects it to fail, though an idle machine may not show it.

**A pass is no fix.** On four quiet cores with AVX-512, the p99 was 30 and 18 ms, and 33 with 6c29d806. Their AVX2 path gave 83 and 114 ms with a busy disk, and 31 and 46 with the log in memory. A [shorter spin for locks](932-shuffled-small-sets-on-shared-cores.md#against-the-promise) made it worse.

## With the ring and the sieve

It still shows. Side by side on a busy machine, the p99 was 26, 20 and 23 ms, against 18, 16 and 28 before. Two runs beside other scripts had 81 and 199 ms, and one on a quiet machine with AVX2 had 37.
The liars' packets are authentic, so their checks are paid back, and readers still make them whenever the sieve is half full.

## With cheaper turns

[Cheaper fair queues](../cost-of-a-set.md#less-under-the-owners-lock) took about a tenth off the workers' time, and did not help the honest blocks. On AVX2 in a busy machine, five runs before had a p99 of 15 to 30 ms, and seven after had 20 to 39.
Switching off the runs of tiny sets, the skipped reviews or both gave 14 to 27. The p50 was 7 to 11 ms in all of them.

The liars' sets take all four cores whatever each costs, since spare time goes to what was put aside. By reasoning, an honest packet then waits for its batch of 256 tiny sets, which takes 2 to 5 ms, and for a step of the ledger.
So the next thing to try is a batch that reports its cheap slots' sets before it checks the dear slots' packets.
