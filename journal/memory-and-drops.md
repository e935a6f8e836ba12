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
| Park a slot's roots on disk, and reload on demand | One replayed packet for each parked slot makes the ledger thread read 16,384 records. |
| **A reserve for each slot, and a shared pool** | Chosen. Nothing is forgotten and no leader can take another's room. |

The reserve is 1,536 sets: a 40 MB block has 1,300. Past the reserve and the pool, a slot's new sets are turned
away, and repair brings them when there is room.

A first draft had only that, and would have starved an honest chain that uses small sets: 5,000 sets a slot
fill any pool within seconds, though those slots are long complete. So ended slots that use the pool close
early, oldest first. What is lost is the report of a conflict that turns up in such a slot later still.

The host's root was a second hole, found when the node's memory plan was added up. It can hold the window open
for as many slots as the log reaches, each with its own reserve. Those slots now have no reserve.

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

**Eight slots emptied the pool.** With 16,000 open sets in each, an honest block of 2,000 sets stopped short, at about
its reserve. Slots with over 4,096 sets now leave a third of the pool alone, and that block completes. By
arithmetic it takes about 19 hostile slots in the window to empty the default pool now. A 40 MB block in 32:32 sets
fits in its reserve.
