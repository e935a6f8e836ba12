# 9822: hostile seats that fill the memory can cost honest blocks

Status: open

**Trigger.** Round load with four hostile seats, whose unfinished sets have filled `memory-limit`, at a node with eight cores.

**How it shows.** Without the kernel's filter and with a limit of 300 MiB, the sockets dropped 72,000 packets 18 s into a run, and a lone node lost 25 of 4,800 honest blocks. With the filter and 260 MiB it lost none of 7,200, but their p99 was 770 ms. Each is one run on a busy machine.

**Cause.** Not traced.

**To repeat it.** `bench/node.py 'round-hostile:20 --node-arg=--memory-limit=300MiB --node-arg=--window-behind=8000 --node-arg=--kernel-filter=off --stream=follow'`

## A first trace

Both runs had [smaller signature tables](../cost-of-a-set.md), on a machine with a busy disk. Neither lost a block.

- The command above had a p99 of 143 ms on 4.6 cores. Two fifths of the workers' time was in the kernel, reading sockets.
- With the filter and 260 MiB, most seconds had a p99 of 8 to 38 ms. Three had 104 to 242, all after the memory had filled. In the worst, the workers stayed at their usual 1.5 cores,
  and the ledger and the API went nearly idle for 0.1 s. That run's longest sync took 80 ms. The pool was then three times as busy as usual for 0.6 s.

So the delay there is not in the workers. It looks like a slow sync, after which the follower reads from the disk because the log's cache is small. That is not proven, and needs a run on a quiet disk.

## The small cache

[A later trace](../hostile-seats.md#a-small-cache) bore that guess out, and with several seats the cache is now filled before the rows. It also keeps its loan while stale sets fill the memory.
At the least limit the cache is still 2 MB. Lost blocks showed only while the node or its senders were short of CPU, and no run has shown that they are gone.
