# 7501: an embedded node trims its host's heap, and stalls delivery

Status: fixed

Found by a model that tested embedding.

**How it showed.** A host had 4 GiB of cache, half of it evicted, and grew by 8 MiB a second. At 20 sets a second, ranges took 265 ms at the p99. With a `memory-limit` above the whole process they took 4 to 8 ms.

**Cause.** Since [bug 4003](4003-slow-disk-passes-memory-limit.md), the ledger thread calls `malloc_trim` when the process is near or past the limit and has grown by 2 MiB. That walks the host's heap too.

**Fix.** An embedded node does not trim while its process has been above the limit ever since the start or the last trim. `keelway run` sets `Host::owns_heap`, and trims as before.

Never trimming would have brought bug 4003 back for a small host. A trim on another thread would still lock the host's heap.

**Cost.** In a large host, glibc may keep memory that the node has freed. In bug 4003 that was about 14 MiB; we have not measured it here. A host that hovers at the limit is still trimmed, but its heap is then no larger than a node's.

**Tests.** `a_hosts_heap_is_trimmed_only_while_that_can_keep_the_process_within_the_limit`, and `hosts_heap_stalls_log.py`.
