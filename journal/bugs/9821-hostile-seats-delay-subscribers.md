# 9821: hostile seats delay a subscriber

Status: open

**Trigger.** Round load with four hostile seats, which send ten times their share, 1:1 sets, two versions and unfinished sets.

**How it shows.** Every honest block comes, but its ranges reach a `Subscribe` consumer 100 to 120 ms late at p99.

**Cause.** The API's thread is 75 to 85% busy, mostly with copying and encoding. There are about 18,000 events a second, and the hostile slots make each one's cursor some kilobytes long.

**What was tried.** See [several proposers on one node](../seats.md#who-pays).

**A fix to try.** Let a consumer ask for one cursor in each batch.
