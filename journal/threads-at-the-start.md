# Every thread at the start

**Problem.** Version 0.2.0 started threads when it first needed them: two tokio blocking pools, the keepers of two logs, six
readers and more. 2,500 nodes of 13 threads met the usual `pid_max`, and tokio panics when it can't start a blocking thread. So nodes aborted in mid-run.

All options here were reasoned about. Only the chosen one was built.

| Option | Why not |
| --- | --- |
| Keep each thread, and start it early | 25 threads for a light node |
| tokio's blocking pool, warmed up and kept alive for ever | It has no way to report that a thread was refused, and one queue for all. The log has no runtime |
| rayon's pool | One queue, and no timers. A flood of peers' requests would stand before a subscriber's read |
| `io_uring` for reads | The kernel starts workers of its own when it likes, and many sandboxes refuse it |
| A pool for each node, passed as a handle | The handle would go through six crates, for the rare host with several nodes in one process |

**Choice.** One pool for the process (`crates/pool`), with a queue for each kind of caller. Queues take turns, and none gets over 3/4 of the threads.

- A pool may have one thread, so no job may wait for another that has not begun. Both places that waited now do the work themselves:
  the writer runs the keeper's remaining chores, and a reader makes a read that is still queued.
- Work that slept on its own thread (filling a spare file, summing up slots) became steps with a pause between.
- With `owners = 1` the API and the peers share one event loop. That gives six threads: main, owner, ledger, API, relay and pool.

## Standard error

A full pipe stopped whichever thread wrote next, and that was the API's. Setting `O_NONBLOCK` would change the pipe for every process that shares it,
and does nothing for a file on a hung disk. A thread that only writes would be a seventh. So threads queue their lines, and the main thread, which had
only waited for signals, writes them when `poll` shows room. If another process fills the pipe between the two calls, signals wait until it is read. Blocks don't.

The panic hook goes the same way. With `panic = "abort"`, the usual hook on a full pipe would leave a process that neither works nor ends.

## Proving that no thread starts

Counting threads before and after misses one that came and went. The kernel adds an ended thread's page faults to its process and to no thread,
so the test also checks that the process has no more faults than its threads.
