# Two limits of the ledger that only a shared disk showed

## How large a commit may be

Twice a node at full load stalled for 0.6 s and turned packets away, though its longest sync took only 61 and 136 ms. The first guess
was a stall outside the sync, in making or trimming a segment. It was the cap on a commit: a sixteenth of a segment, 2 MiB, chosen so that
a commit could not take the log far past its limit. At 100 MB/s that carries 20 ms of traffic, so a run of slower syncs can't keep up,
and the queue fills in half a second. Group commit had stopped growing just when it was needed.

With each write delayed by 50 ms under `strace`, at full load for 8 s, one run each:

| Cap | Blocks | Log latency p99 | Turned away |
| --- | --- | --- | --- |
| 2 MiB | 1 of 20 | 840 ms | 1,419,963 |
| 8 MiB, and less for logs under 4 GiB | 20 of 20 | 131 ms | 46,333 |

Syncs that stay above about 80 ms still overload a node. A larger cap would cost as much memory in the write buffer.

## When trimming abandons an open slot

At first a slot stayed open until its oldest segment had to go. So a late fragment could release ranges whose bytes were trimmed a moment
later, and a consumer only seconds behind got `too_old`. A leader could time that. A consumer that started live was also sent to the
very tail of the log, for the open slots there, and lost the race with trimming.

Lengthening the audit's logs hid this, and was the wrong answer. Open slots now go when they reach the oldest quarter of a full log, so every
range stays readable for a quarter of the log's length. The price is that a slot has three quarters of the log in which to complete: two
minutes at the defaults, against a window of one.
