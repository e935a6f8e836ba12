# 9822: hostile seats that fill the memory can cost honest blocks

Status: open

**Trigger.** Round load with four hostile seats, whose unfinished sets have filled `memory-limit`, at a node with eight cores.

**How it shows.** Without the kernel's filter and with a limit of 300 MiB, the sockets dropped 72,000 packets 18 s into a run, and a lone node lost 25 of 4,800 honest blocks. With the filter and 260 MiB it lost none of 7,200, but their p99 was 770 ms. Each is one run on a busy machine.

**Cause.** Not traced.

**To repeat it.** `bench/node.py 'round-hostile:20 --node-arg=--memory-limit=300MiB --node-arg=--window-behind=8000 --node-arg=--kernel-filter=off --stream=follow'`
