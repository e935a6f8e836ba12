# 9821: hostile seats delay a subscriber

Status: open

**Trigger.** Round load with four hostile seats, which send ten times their share, 1:1 sets, two versions and unfinished sets.

**How it shows.** Every honest block comes. In runs of 10 s, its ranges reach a `Subscribe` consumer 7 to 9 ms late at p99, and a follower 5 ms late. The aim is 6. It was 100 to 120 ms.
In [runs of 30 s](../figures-of-0.8.0.md), a subscriber's p99 was 6.8 and 9.7 ms, and 23 while the VM's host was busy. The p99.9 was 10 to 65. A follower was not timed for that long.

**Cause.** Each event has a cursor, which the hostile slots make up to 5 kB long within a minute. Making and sending one takes about 4 µs more than a follower's event. No run at the full rate has lasted that minute since the last change.

**What was tried.** See [several proposers on one node](../seats.md#who-pays), and [cursors with seats](../log-to-consumer.md#cursors-with-seats).

**A fix to try.** Let a consumer ask for one cursor in each batch.

## Bursts of tiny sets

[A later trace](../hostile-seats.md) found honest sets waiting behind the tiny ones in the ledger, which now spreads those out. The aim of 6 ms is not met in every run.
