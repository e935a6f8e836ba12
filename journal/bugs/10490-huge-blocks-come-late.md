# 10490: huge blocks beside malicious leaders can come late

Status: open

Found by [the benchmarks of 0.8.0](../figures-of-0.8.0.md). Runs of 5 s had a p99 of 7 to 10 ms, and did not show it.

**Trigger.** Blocks of 60 and 30 MB every 200 ms, half a million old repeats a second, and every third leader lying, on eight cores with AVX2:

```sh
bench/node.py --flags='--start-in=2 --settle=0.6 --node-arg=--log-limit=2GiB' huge-blocks:30
```

**How it shows.** Three runs of d344cdb1 had an honest p99 of 160, 10.0 and 10.2 ms, and two of ac700273 had 63 and 426. The aim is 10, and a node promises 50 at peak load. Every honest block came, and every lie was reported.
The node held about 820 MiB, against 292 in runs of 5 s.

**Cause.** Not known. In the run of 160 ms the host was quiet, the senders were at most 7 ms late, and the sync's p99 was 1.3 ms. Its worst second was at 7 s. The sockets dropped 210,581 packets in that run, and none in the other two.
One run with a log of 16 GiB had 10.2 ms. That does not point to trimming, since two runs with 2 GiB did as well.

**What to try.** Run `bench/stages.py` on the case until the tail shows, and see at which stage the slowest sets wait.
