# 860: catching up fills a slow link at first

Status: open

**Trigger.** A node catches up over a link that is slower than what its peers can send.

**How it shows.** For 2 to 5 s, live packets wait in that link's queue, so live blocks need more repair. At 200 Mbit/s and 80 ms, `bench/far.py` measured waits of up to 254 ms.

**Cause.** The node learns its link's rate by fetching freely until the rate stops growing.

**What was tried.** [A pace by the delay of probes](../catching-up-by-probes.md) kept the queue short from the start, but slowed or stalled a node whose CPU was full.

"Try a pace for the start of catching up" needs no delay. It begins at 64 Mbit/s, and leads the best rate by a factor for as long as that grows.
A cell has the first 4 s in the model of `crates/repair/tests/pressure.rs`: MB/s, and the queue's p90 in ms.

| Link | No pace | Factor 1.3 | 1.5 | 2 |
| --- | --- | --- | --- | --- |
| 12 MB/s, 2 ms | 12; 1,585 | 11; 151 | 11; 280 | 12; 636 |
| 25 MB/s, 80 ms | 22; 2,701 | 20; 131 | 21; 218 | 22; 332 |
| 125 MB/s, 2 ms | 122; 781 | 77; 50 | 94; 167 | 107; 333 |
| 125 MB/s, 80 ms | 109; 704 | 48; 10 | 74; 308 | 94; 292 |
| 600 MB/s, 10 ms | 557; 153 | 147; 3 | 316; 122 | 427; 153 |

A rate shows a full link only after the pace has passed it, so no factor keeps the queue under 50 ms. The smallest takes three quarters of a fast link's start, and each failed the test of the settled queue. It was taken back.

**Test.** `catching_up_keeps_its_links_queue_short_from_the_start` is expected to fail.

**A fix to try.** Time the probes by the kernel's receive stamps, so that neither node's CPU is in the figure. TCP's own round trip [probably won't do](../where-catching-up-takes-its-time.md#the-targets).
