# 89: new blocks wait behind a consumer's backlog

Status: fixed

It was a known limit of 0.5.0, and a model showed it on real nodes.

**Trigger.** A node was down for 30 s at full load, and its consumer resumes.

**How it showed.** New blocks reach it up to 10 s late.

**Cause, by reading.** The stream has one order. The node refuses consumers while it logs the outage, and the consumer must read all of that first.

**Why the wait can't be removed.** Each event has one place in the stream, and a resumed consumer is owed all of them. After 30 s down and T s of catching up, (30 + T) × 100 MB lie before the first new block.
At the 500 MB/s that `keelway tail --json` read here, it gains 400 MB/s, so it is live after T + (30 + T) / 4 s. Only a second, `live` subscription gets new blocks at once.
The promise of 30 s therefore needs T ≤ 18 s. That is not impossible, but the defaults miss it.

**Tried.** One run of each on an idle machine, with four nodes on three cores each and one disk. The sender was up to 140 ms late in both.

| `serve-rate` | Ready after | Resumed consumer live after | The peers' p99 meanwhile | A `live` consumer's p99 |
| --- | --- | --- | --- | --- |
| 100MiB, the default | 32 s | not within the run's 36 s | 171 to 204 ms | 9 ms |
| 1GiB | 13 s | 25 s | 100 to 107 ms | 7 to 27 ms |

So a higher rate keeps the 30 s, and neither keeps the peers' 50 ms. The default was left, since one run on one shared disk says too little about real links.
Three peers at the default should give 3 GB in 10 s, and why they took 32 was not traced.

**Fix.** `Follow` gives new ranges ahead of its backlog, and the default `serve-rate` is now 1GiB. With logs in memory, the node was ready after 9 s, and its follower's new ranges had a p99 of 14 ms or less from then on.
The peers' p99 was 5 ms. `Subscribe` keeps its one order: its new ranges were 7 s late at first, and on time 19 s after the restart, which is within the promised 30.

**Test.** `live_blocks_wait_behind_backlog.py`, in testing/known-issues/scripts. Four logs on one disk can fail it, so give it a `TMPDIR` in memory.
