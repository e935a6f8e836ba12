# What was missed: parent links and peers' holdings

Superseded in part by [late blocks](late-blocks.md): a node no longer searches its peers before it gives up, and an ending no longer costs the block.

## The problem

Version 0.2.0 inferred a gap from the clock and the highest slot seen, and fetched nothing from behind its window. Seven outside cases showed blocks missing without a word, or gaps over the future.
Once the simulator checked for silent holes and false gaps, 1,251 of 2,000 seeds failed on that logic.

## The design

- A delivered block names its ancestors (`sequencer/missed.rs`). Partners say which lacking slots they hold (`repair/survey.rs`).
- Their answers are ordinary offers, and the window's tail is held at the oldest one. So the owner, the log and flow control did not change for outages. The tail lag went.
- Giving up is one step for gaps and expiry. A member takes it only after a search of its peers (`repair/search.rs`, `repair/leader_calls.rs`).

## Options that were only reasoned about

| Option | Why not |
| --- | --- |
| A frontier: everything below one slot is settled | After a partition, each side's links skip the other's blocks. The frontier has passed them before any peer offers them |
| A gap reaches down to the last seen slot | One early fragment, or a fork, hides what lies below |
| Down to the last block that came on time, or that a second leader built on | It needs the clock or stored leaders, and still misses forks |
| Down to the floor | Sound, but one lost block would name thousands of skipped slots. We stop at 32 seen slots in a row, which needs no stored state |
| A separate fetcher for old blocks | A second flow control, and a second way to judge liars |
| Over the limit, fill the newest half | It needs sizes up front, which are only a peer's word |
| Ask every peer before a gap | One false parent would cost 2,500² handshakes |
| A silent host's tip runs on by the clock | It loses a halted chain. A frozen tip loses a running one. The window covers both |
| The host's tip in a file of its own | The log is already crash-safe, and the simulator tests it |

"The chain has passed this slot" needs two leaders' signatures, since a fast clock and one liar could otherwise make the future a final gap. Test chains with one key count, as it leads most slots.

## What testing found

| Found by | Fault | Fix |
| --- | --- | --- |
| Simulator | A liar on the bench held a search up for 32 s | A search clears the bench |
| Simulator | A slot with two parents, or an abandoned one that was already closed, hid a hole | Its parent is kept, and the hole right under it counts |
| Simulator | With 2 slots ahead, 3 s of silence were too long | Silence is half of `window-ahead` |
| Running nodes | Over the limit, each offered slot became a gap of its own | Holes are merged first |
| 50 nodes on 20 machines | 25 of 34 nodes on a partition's large side gave up on blocks that they had begun | A slot waits for its leader. No sample of other peers can show that one is cut off |
| The same | 10 of 13 nodes on the small side never rejoined: a recalled peer counted as tried, and was dropped in mid-handshake. On loopback it had answered by then | It gets its 2 s |
| The same | 28 MB took 11 to 33 s at 2% loss. We took four slow TCP connections for the cause, and did not measure it | Up to 16 partners for a backlog |
| A second such run | A filled parent was closed before its child came, so `parent_root` went unreported | It stays while a neighbour may come |
| The same | Catching up still took 15 to 45 s, and those nodes got 44 to 59 MB by repair. A request that was open for 1 s went to a second partner at once | That happens only when nothing else is left. It was not measured again there |
| The audit | After a restart, a node was ready on its restored tip, 25 slots stale | A partner's newest block shows that, and it is asked afresh |
| The audit | A clock that stayed fast made live slots overdue at once | By the clock, a slot must also be a window behind the signed chain |
| 2,500 starved nodes | 950 gaps named blocks that peers held. There is no record of why, but a test showed a gap 5.2 s after the only holder timed out | Such a slot waits 60 s from the last timeout. That run was not repeated |
| Reading | Under a root that waits for it, an open ancestor never ended | The root keeps only slots that no block descends from |

The lowest-hole rule of the closed set could fill the hole of an outage, or the one that holds the live slots. Now the narrowest of the lower half goes.

## Fill rate

The target is every block within half of the outage's length, with live blocks within 50 ms. It was missed. Ten minutes at full load take 60 GB on each node, so the outage was 30 s, with a window of 8 s.

```sh
keelway testnet --nodes 4 --stakes equal --load full --faults kill --fault-nodes 1 --fault-seconds 30 --fault-gap 15 \
    --seconds 60 --settle 8 --node-arg=--log-limit=7GiB --node-arg=--window-behind=20
```

All four nodes and the senders shared one disk and 32 cores of an EPYC VM. The senders fell behind in each run.

| Run | Caught up, s | The other nodes' p99, ms | Live blocks at the returning node's consumer, p99, ms | Longest sync, ms |
| --- | --- | --- | --- | --- |
| 1 | not within 23; 69 blocks were left | 360 to 2,818 | 10 | 260 |
| 2 | 17.9 | 160 to 184 | 5,636 | 136 |
| 3 | 17.4 | 68 to 74 | 5,505 | 89 |

With two peers on a busy machine, 10 s took 10.7 to 11.1 s in four runs, at about 60 MB/s from each peer. A peer works on one request of a connection at a time, and `serve-rate` caps it at 100 MiB/s.
So the ratio needs at least three peers, and four at that rate. We did not find out how much of the latency is the shared disk, the senders' bursts, or the consumer reading its backlog first.

## A partition whose leaders are not members

The audit's `long-outages` once had a node on the larger side expire two blocks that only the smaller side held. Its leaders are not members, so
no wait for a leader applied. Raising the patience with failing peers from 5 s to 60 s would pass that scenario, whose window is 4 s. It was
not done, because it mends nothing else: the same partition of 2.5 default windows outlasts it, and in a larger cluster three witnesses end the
search with no wait at all. A node can't tell a dead peer from one that is cut off. The mend of the kind is to let a block into the stream after its
slot has been given up on, and the stream's rule of one ending for each slot forbids that. This is open.

## Gaps on a starved machine

With 2,500 nodes on 32 saturated cores (63cd5ce), 950 blocks that peers held were named by a `gap`. No record was kept. One path was then found and
closed: a holder's timeout counted as its lacking the slot after 5 s. At af548d2, 400 nodes pinned to two cores, with syncs of up to 18 s, had
no such gap; 68 of 18,000 blocks were still missing at the deadline, all on nodes that had been hit by a fault. The large run was not repeated, so the cause is not confirmed.
