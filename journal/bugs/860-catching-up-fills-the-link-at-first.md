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

"Try a limit on what is on the way at the start of catching up" needs no probes either. Each answer shows a rate: what was on the way, divided by its time. The start may have on the way what the best such rate brings in the quickest answer's time plus 30 ms, or plus two fifths on a far path.
A slow answer never lowers that limit, so a busy machine can't shrink it. In the model it passed this bug's test, with queues of 32 to 41 ms and 76 to 95% of each link in the first 4 s. The later pace then had to be 88%, for the test of a partner that delays its answers.
Real TCP did not follow the model. These are from `bench/far.py`, with three peers on two shared cores, one run each and two on loopback. A cell has the seconds, and the queue's median, p90 and longest in ms.

| Link | Without | With the limit |
| --- | --- | --- |
| 200 Mbit/s, 2 ms, 95 MB | 5.8; 27, 35, 47 | 4.5; 18, 34, 42 |
| 100 Mbit/s, 80 ms, 95 MB | not noted; 157, 251, 262 | 10.1; 115, 160, 197 |
| 200 ms, 2% loss, 95 MB | 7.9; 2, 14, 137 | 18.0; 2, 11, 23 |
| Loopback, 379 MB | 2.3 | 3.3 to 3.4 |

So the far link's queue stayed long, and the lossy one took over twice the time. It was taken back. We guess that TCP's own slow start makes even the quickest answer take several round trips, so the limit allows for a queue; that was not traced.
The model has no TCP, so a pass of its test alone does not close this bug.

**Test.** `catching_up_keeps_its_links_queue_short_from_the_start` is expected to fail.

**A fix to try.** Time the probes by the kernel's receive stamps, so that neither node's CPU is in the figure. TCP's own round trip [probably won't do](../where-catching-up-takes-its-time.md#the-targets).
