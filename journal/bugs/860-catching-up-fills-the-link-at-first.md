# 860: catching up fills a slow link at first

Status: open

**Trigger.** A node catches up over a link that is slower than what its peers can send.

**How it shows.** For 2 to 5 s, live packets wait in that link's queue, so live blocks need more repair. At 200 Mbit/s and 80 ms, `bench/far.py` measured waits of up to 254 ms.

**Cause.** The node learns its link's rate by fetching freely until the rate stops growing.

**What was tried.** [A pace by the delay of probes](../catching-up-by-probes.md) kept the queue short from the start, but slowed or stalled a node whose CPU was full.

**A fix to try.** Time the probes by the kernel's receive stamps, so that neither node's CPU is in the figure. TCP's own round trip [probably won't do](../where-catching-up-takes-its-time.md#the-targets).
