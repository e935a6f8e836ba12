# Whole nodes in virtual time

## The problem

The simulator ran none of `node`, the RPC, epochs, observers, records, takeovers, or the network side of repair. A review of 0.7.0 counted that as a third of the source, with 64% of the new bugs. The simulator had found 7 of 229.

## Options

| Option | What the product needs | Verdict |
| --- | --- | --- |
| tokio's paused time, with a seam for each effect | The review's plan: a type for streams, a disk in ten places, the pool as tasks, three thread loops split into a step and a wait, and `Instant` replaced in 25 files | Not built. The loops' waiting would go untested, each later `Instant::now()` would break it silently, and six other changes were under way in those files |
| `turmoil` or `madsim` | The same seams | Not tried |
| Replace libc's calls in the simulator's own program | 40 lines: a pool for each node, and one wait moved from `rustix` to libc | Built |
| The same, with threads as coroutines | Nothing more | Not tried. Each needs its own thread-local storage, which takes assembly. Switching is not where the time goes |
| Trap the system calls in the kernel | Nothing | Not tried. It needs a signal for each call, and code for each CPU |

The first idea was to replace only `clock_gettime` and `getrandom`. Reading the node showed that every other wait is a futex, a sleep, `poll` or `epoll_wait`, so about 40 functions cover threads and sockets too. The first build ran a cluster of six nodes to the end.

It covers the standard library, `getrandom` 0.2 (by `syscall`) and its later versions (by `dlsym`, which a check at the boot guards), and so rustls's keys. The proof is the run's hash, which takes in every turn of a thread, its time, and every byte of every packet, encrypted ones too.

## What went wrong

- **`foldhash` seeds itself from addresses.** One of 37 seeds gave four hashes in six runs. With address randomisation off it gave one in six, so the program turns that off for each seed's process.
- **The pool was one static.** A killed node's jobs would have run on, and a paused node's would not have paused. Hence `Scope`.
- **Independent faults found too little.** The first 160 or so seeds on 0.7.0 showed bugs 8001 and 8002, but not 5705 or 6008. Now half of the faults that stop nodes are followed by one that meets them as they start. That change was made knowing those two bugs, though it names neither.
- **The checks know only Keelway's rules.** Under Solana's, a break in the chained roots abandons nothing, so seeds with lying leaders set `rules`.
- **Three checks were wrong.** A `damaged_log` gap under read errors denies nothing. A block at the very end of the window can leave it before a node that was ready on starters' word asks again, so it gets 2 s. And a member whose port refuses connections counts as answering, by the rule that fixed 6008, so only peers that serve throughout count against a start.

## What it finds

On 0.7.0 with only the two seams, and with checks that name no bug:

| Bug | How it failed | How often |
| --- | --- | --- |
| 8001 | A slow follower read 11 MB, and could use none of it | about 1 seed in 12 |
| 8002 | With an RPC that throttles, no node ever got a tip | about 1 in 15 |
| 8010 | An observer with a clock was ready without a leader | 2 in 100 |
| 5705 | History said `not_found` in 10 ms, while the only holder got EIO | 1 in about 120 |
| 6008 | Two starters behind a cut were ready after 14 s, without the window | 1 in about 120 |
| new | `epoch.end - slot` overflowed in the RPC's follower. The rewrite of that code clamps the slot | 2 in 150 |
| 9501, new | A new log never got a block that a peer holds | 1 in 600 |

The failing run of 5705 logged the holder's read error just before the denial. That of 6008 has its scenario and its 14 s.

With the fixes of 0.8.0 in, seeds 0 to 199 passed, and seeds 0 to 29 gave the same hash twice.

### Fixes taken out

The goal was 15 of 20. **It found at most 2.**

Of 646 fixed bugs, 44 commits name one and still revert cleanly. They were shuffled, and a model picked the 20 bugs among them that belong to the review's first six causes: 801, 4605, 4613, 4614, 4711, 4713, 5114, 5119, 5706, 6003, 6006, 6012, 6013, 6015, 6103, 6104, 6401, 6402, 6403 and 7001.
Moves, second spares and hosts that lack old epochs were added to the seeds after that draw. To save builds, all 20 fixes were taken out at once, and 600 seeds were run.

Two seeds failed that pass with the fixes in. In one, an observer denied a block a second after a takeover. In the other, a member was ready without a block that its peer served, after a takeover and a restart. Neither was traced to one of the 20, and another order of threads could also explain the difference.

Why the rest were missed, judged by their titles:

| The simulator lacks | Bugs |
| --- | --- |
| RPCs that name wrong leaders, or a change of leaders or of slot length | 4605, 4711, 4713, 5114, 5119 |
| Older releases, large clusters, or a segment that can't be opened | 5706, 6015, 6103 |
| A check of cost, or of how long a call waits | 4614, 6012, 7001 |
| A check of what a small log or a liar's slot must give | 801, 4613, 6003, 6006 |
| Enough seeds, or faults aimed well enough | 6013, 6104, 6401, 6402, 6403 |

Fixes that still revert cleanly are the latest ones, each of which took a tester and several conditions at once.

## Why there are still two programs

The older one has stand-ins for the node's glue, and none was deleted. Its checks read each record, each relayed fragment and the state of the sequencer, and crash the disk at each step. None of that can be seen through `NodeHandle`, so deleting its node would lose them. The two share the chain, the liars, the rules of both streams and `SimDisk`.

`Core` was not split, since the simulator no longer needs that.

## Speed

The goal was a minute of five nodes in under 2 s of one core. **That was not shown.** Five nodes took 4.2 s for 43 simulated seconds and 61,000 turns, or 6 s a minute. That was a development build with its assertions on, on a machine with a load of 110 on 32 cores. No release build was timed.

The profile is flat. The peers' threads take 32%, the simulated hosts 17%, the pool 14%, the workers 12% and the ledger 11%. The kernel, which switches the threads, takes about a seventh. So coroutines would gain little.
