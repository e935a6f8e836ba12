# Late blocks in cursors, in the fill and in History

## Problem

In version 0.3.0 an ending was final. Where a log came to hold a block of a slot that had ended for a consumer, the subscription dropped it.
The client's fill tried History once for each gap, and stopped the stream meanwhile. Runs on real nodes showed what that cost:

- A network that dropped for 5 s as a fill began gave a `gap` over blocks that every peer held.
- One packet with a false parent, and one silent peer, held a filling consumer's live blocks for 23 s.
- A fill that resumed after an out-of-order parent lost that parent, because its cursor was one slot number.
- History took the first block after a hole as proof that the hole was skipped. A fork or a liar's block made it exit 0, and the fill swallow a true gap.
- A live start that was then given older blocks had no event for the slots between those and its start.

## The cursor

A cursor now holds the runs of slots that ended without a block, up to 96, and the slot below which it has forgotten. A block of the first kind is `late`,
and one of the second is `late` with `maybe_had`. On a log that never changed there is no doubt, since a log announces a block once.

The new part follows the old ones. Version 0.3.0 ignores trailing bytes, so cursors cross a mixed cluster in both directions. That was run with real nodes of both versions.
It is also why the fields for missing parents stay. Dropping them, and naming every hole after a change of log, would have saved about 60 lines, and given up to 95 needless gaps for each wipe.

An old cursor does not say how its slots ended, so on another log each of its slots gives `maybe_had`: 33 notices for 33 slots in that run. The other choice was to drop them, which loses blocks.
An old fill left no trace in the cursor, so for a filling consumer the old gaps are in doubt on the same log too. Otherwise a block could come twice.

### Slots that ended before the start

These were reasoned about, and the last was built.

| Option | Why not |
| --- | --- |
| Give a live consumer nothing below the newest slot | A leader who signs 16 slots ahead moves its start, and an open slot below finished ones still leaves a hole |
| Start it from the lowest open slot | One slot that a liar leaves open makes every live start a backlog of a window |
| Name those slots in a gap, just before the first lower block | chosen. It also covers `oldest` on a trimmed log. Only a block triggers it, or each expiring slot would give a live consumer a gap of a window |

## The fill

The fill is a state machine without I/O, so that the simulator and its own tests run it in virtual time. Its state is in each cursor: the gaps left to search, the slots
that it has begun, the late blocks to fetch, and the slots that it gave. The node does not know the last, and may say `late` for them at any time. So a fill's cursors
stay wrapped for good. A field in the request could have told the node instead, but it needs a new subscription after each block.

| Option | Why not |
| --- | --- |
| Pass every gap on at once, and search behind it | The simplest. But each start from an old slot would begin with a gap, and its blocks would come mixed with new ones, where 0.3.0 gave them in order |
| Wait briefly at every gap | A leader can cause a gap or an expiry in each of its turns, so it would set every filling consumer's latency |
| Wait only at the consumer's own gaps | chosen. Those come from its start, a trim or a change of log. Events wait 0.4 s for the next block, and the gap itself 2 s |

At first any block from History renewed the wait. The simulator failed that in 5 of 1,000 seeds, since a resumed search passes blocks that it gave before.

With the false parent and the silent peer, the slowest live block now took 10 ms, with and without the fill. In four cuts of 5 to 27 s the fill lost no block.

A resumed search starts at the lowest hole among its last 32 blocks, and goes back further if a block names a parent in an older hole. Starting at the gap's first slot is simpler, but transfers the whole gap again.

The first bound on the given slots dropped the lowest run, whatever it was. The seeded test failed it: late blocks that arrived ahead of a stalled search pushed out that search's
lower part, and 35 blocks never came. Runs that a search has yet to reach are now kept, up to 512.

## History

No block proves that a slot was skipped, so History uses the log's rule, `holes_under`, and reads the links of 32 blocks past its range if a hole is near the end. Blocks of its own log
cost a look-up each. A peer's cost a whole fetch, since the peer protocol lists no parents.

The rule's first use here named every hole down to 32 slots in a row. In a test chain that skips one slot in ten, a history of 65 blocks then had 8 gaps, all for a loss after its end.
It now looks back 32 blocks, as far as it looks ahead. Naming only the hole right under a missing parent would be quieter still, but a fork between two lost blocks would hide the lower one.

History can still be fooled by a longer fork under a block that only peers hold, or where few later blocks exist. So the fill passes on every slot of a gap that gave no block, and its consumer sees gaps for skipped slots.
Three narrower rules were built first. One told only the last 32 slots, and the simulator's seed 2302 failed it: a fork lay over a hole of 33. One left out holes far below the tip, and one told
the holes among the last 32 blocks (96cd45f). Each swallows a true gap after a long enough partition, and saves only a notice.

A gap is named only if a peer that answered during the search still answers. The node's own "cut off" comes after 4 s, which is too late for a search that fails in 2 s.
The 20 s for each false parent were a fetch that kept retrying the silent peer. A peer that did not answer a listing is now left out of the fetch, so it costs two timeouts for each call.
The simulator then showed a peer that answers listings and ignores fetches: 15 missing parents took over 300 s. A failed fetch now says who did not answer, so such a peer costs 20 s once.
