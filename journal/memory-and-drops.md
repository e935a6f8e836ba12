# A memory limit that leaders can't break, with oldest-first drops across threads

## The problem

Two things grow. Incomplete sets hold fragments, about 45 kB for a 32:32 set that lacks one. And every set,
finished or not, leaves a root behind until its slot leaves the window, or late packets and equivocations
could not be told apart. The second is easy to overlook. The arithmetic showed it before any test did:
167 slots × 16,384 sets × 340 bytes is 930 MB, signed by leaders and so not refusable as forgery.

## Which incomplete set goes

Sets belong to owner threads that share nothing, yet the oldest must go first node-wide. These options were
weighed on paper; only the last was built.

| Option | Why not |
| --- | --- |
| A limit for each owner | Drops are oldest-first only within an owner. |
| The sequencer picks victims, since it sees all claims | It blocks on syncs. A slow disk is just when memory runs short. |
| Each owner drops only while it holds the oldest set of all | Sets interleave across owners, so each drop needs a wake-up of another thread. At 25–44 µs each, a leader who opens 40,000 sets a second costs over a core. |
| **A shared cut-off ticket** | Chosen. One atomic add for each set, and one wake-up for a sixteenth of all sets. |

The cut-off rises only once every owner has acted on the last rise. Without that rule one busy owner would raise
it again and again while a sleeping one held the memory, and would drop its own young sets. Dropping starts at
three quarters of the budget, which gives sleepers time to act before anything is turned away.

The price is overshoot: a rise may drop up to a sixteenth of the ticket range more than was needed.

## The roots

| Option | Why not |
| --- | --- |
| Abandon the slot with the most sets | Drops recovered sets for memory, which is forbidden. |
| Forget dropped sets' roots | The node could then collect the rival version, and relay positions twice. |
| A reserve for each slot and a shared pool, past which new sets are refused | Built first (007b7e3). It stalls honest blocks: see below. |
| Smaller state for each set | The smallest limit has 108 MB for 2.7 million sets, or 39 bytes each. A dropped set's root and relayed positions alone take 49. |
| Each set's state in the log, read when needed | A replayed packet would cost a disk read on the ledger thread. |
| More room only for sets near a slot's next index | An honest block whose first set is 100 ms late has 4,000 sets waiting. |
| **A reserve, spare room that follows the tip, and parking** | Chosen. Nothing is refused at the tip, and nothing is forgotten. |

While a slot is at the tip, nothing tells a hostile one from an honest one. So both must get their full size, and the hostile
one must give it back later. Abandoning it is forbidden, which leaves the log.

Parking was first rejected because one replayed packet would make the ledger thread read 16,384 records. Two things answer that.
The state is written as 32 or so records of its own, 2.6 MB in all. And only about one large slot resumes in 400 ms.

Parking leaves incomplete sets alone, since only the oldest may be dropped. The owners list what they forget, and the sequencer parks exactly
that. Each owner's reports are in order, so no report can name a parked set. A slot resumes only when all owners have answered.

Ended slots were at first closed instead of parked, so that no late duplicate would bring one back. But a closed slot takes no proof, so a
node with one half of a split block never heard of the other. They are now parked too.

The host's root can hold the window open for as many slots as the log reaches, so those slots have no reserve. Open ones used to
expire when the pool was half full, which let one leader end another's slot. Now they are parked, and expire only if they fill
a quarter of the spare room even then, the largest first.

## Parking and repair

The simulator [found](simulator.md#parking) that the two did not fit. The hardest fault was a livelock. An answer meets a parked slot and makes it
resume, and repair asks again. Before that answer comes, another slot's answer has pushed the first one out. Two slots did this 98 times in a row.

| Option | Why not |
| --- | --- |
| A turn that grows longer each time | Replays would earn long turns, and any cap fails at some round trip. |
| Repair asks for one parked slot at a time | Two round trips a slot, in series, and a slow peer holds up all of them. |
| Repair keeps its answers and feeds them again | Up to 40 MB more, and no help for a proof that is pushed. |
| **Each owner keeps 128 turned-away fragments** | Chosen. 160 kB an owner, and every turn gets something done whatever the round trip. |

## Too many sets, unreported

A testnet of two nodes once ended with `too-many-sets` unreported. There are two ways to get there.

- **The product.** A node logged only 16,384 sets of such a slot and then stopped relaying it. So a peer that had lost a few packets could repair up
  to the limit but never past it. The set that passes the limit is now logged too.
- **The check.** A liar sends each of its 17,000 fragments once, by UDP. Overloaded nodes turn away more than the 615 that can be spared, and then no node has them.
  On 3 or 4 cores for the whole testnet, both nodes ended with the same 12,114 to 15,983 sets. The testnet still counts that as a violation.

A wrong guess on the way was that the fragments had been submitted, and were turned away because incomplete sets had filled their budget. Lifting that limit changed nothing. But a test
showed that an honest host's fragments could be lost in that way, and no peer has those. They may now go 4 MiB past the budget.

## Freed memory

Starved nodes under floods peaked at 239 to 264 MiB with a limit of 256, though about 150 were in use. Each thread's heap keeps its own peak. A thread now
calls `malloc_trim` from 5/8 of the limit on. Full load at the default limit stays far below that, so it pays for no page faults.
These are single runs of full load with `never-finish`, `tiny-sets` and `too-many-sets` at 256 MiB, on a busy machine. None reached the earlier 264.

| Node | Peak MiB without | With |
| --- | --- | --- |
| 6 owners on 2 cores, keeping up; p99 delivery 24 ms without and 18 ms with | 157 | 152 |
| 6 owners on 1 core, 30 s | 203 | 187 |
| The same for 65 s, with a lie in every second slot | 205 | 182 |
| Two nodes on 2 cores | 167 | 160 |
| 8 owners on shared cores, with the `flood` and `backlog-reader` attacks too | 235 | 211 |

The starved nodes completed 9, 25, 70 and 43 blocks without, and 14, 18, 82 and 15 with. That is too noisy to say what trimming costs such a node.

## Evidence for proofs

A conflict with an incomplete set needs its fragments, and a dropped set has none. Keeping one for each would be
1.2 kB × 16,384 a slot. They go into the log with the drop instead. This also makes a conflict across a clean
restart provable, which nothing had asked for.

## Two attacks that worked

Both were run against a live node, once each way, with one parity fragment for each set.

**Dropped sets were larger than finished ones.** The plan counts 340 bytes a set, but a dropped set kept its
collecting state and a list of log positions. With 2,200 sets in each of 125 slots and a limit of 192 MiB, peak
memory was 181 MiB, and 197 MiB once a consumer read the backlog. A dropped set now keeps two positions in place:
one record for its best data fragment, and one for parity. The peaks are 151 and 167 MiB.

**Hostile slots emptied the pool.** Eight slots of 16,000 open sets stopped an honest block of 2,000 at about its reserve. Keeping
a third of the pool for smaller slots only raised that to 19 slots. The numbers below are from a node with 6 owners and 256 MiB, on a
busy machine. For 70 s every slot had 16,384 one-fragment sets, half of the slots finishing theirs, and every 30th was an honest block.

| Design | Honest blocks | Peak MiB |
| --- | --- | --- |
| Refuse past the pool | 0 of 6 | 216 |
| Park, with one account for all sets and no reserve (06fdea8) | 6 of 6 | 251 |
| Park, with a reserve and spare room | 6 of 6 | 214 |
| The same, with a third of the spare room for slots away from the tip | 6 of 6 | 183 |

One account let a flood keep 300,000 sets in memory, all of them coming and going. With only unfinished sets it peaked at 257 MiB, of which 145 to 174 were
in use. A dropped set's boxed positions split up the owners' free memory, and the table of roots doubled under churn. Without those the peak was 234.

The first plan also missed that the archive and the summaries each keep 16 bytes for a recovered set, parked or not. Twelve parked sets
therefore weigh as much as one in memory, and the reserve is what a full parked slot weighs.

## What is left

- A flood of incomplete sets shortens every incomplete set's life, since the oldest must go first. At 256 MiB about 7,000 one-fragment
  sets fit, which is 170 ms at 16,384 a slot. An honest set that takes longer needs repair.
- A node without peers gets back only 128 fragments for each owner of those that parked slots turned away. Replays can use up that room. Repair then
  finishes a parked slot only if an answer comes within its turn, which lasts at least until the next tick.
- No proof shows that a slot has too many sets. If no peer has logged more than 16,384, a node that saw fewer abandons it only when it expires.
- Trimming heaps is a reaction and no hard bound. It needs glibc, and a host that embeds a node has to ask for it.
- Floods that were refused are now taken and logged, which costs CPU. At 0.4 of full load, on cores with over two runnable threads each, the refusing
  design completed 117 of 117 blocks on 0.49 cores. Parking, run beside it, completed 116 on 0.67 cores, after two overloads. Their cause was not found.
  In a timed run that passed, parking took up to about 25 ms of the ledger thread for a full slot.
- A restart reads every record of the window. After 70 s of full slots that took 3 s.
