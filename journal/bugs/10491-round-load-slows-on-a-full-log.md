# 10491: round load is slower once the log has wrapped

Status: open

Found by [the benchmarks of 0.8.0](../figures-of-0.8.0.md). Runs of 4 s ended before the log was full, and had a p99 of 2.6 to 2.9 ms.

**Trigger.** Round load on a log that has reached its limit, which is a node's usual state:

```sh
bench/node.py --flags='--start-in=2 --settle=0.6 --node-arg=--log-limit=2GiB' round:30
```

**How it shows.** Three runs of d344cdb1 had a p99 of 4.5, 4.7 and 7.7 ms, the last on a busy host. The aim is 4. Every block came, well within the promised 50 ms.
On ac700273, each second's p99 was about 2.5 ms until the log wrapped at 11 s, and 5 to 7 after. A log of 8 GiB never wrapped, and had 3.0.

**Cause.** Not known. The slow calls are the commit's own writes, which take 3 to 5 ms. Closing the trimmed slots costs only 0.5 to 1.2 ms.
