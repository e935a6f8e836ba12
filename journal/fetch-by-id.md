# Fetch by id: one check, and the bytes on the disk

Superseded in part by [looking for ever](looking-for-ever.md): a race between peers has replaced the turns.

## One check

A fetch had two walks backwards from the id: one in the archive for blocks that the log held whole, and one for
peers. Only the second checked parity ranges. A set that comes as data alone hides its parity range until it is
recovered, so a log can hold every set of such a block. `parity_ranges_that_meet_are_fetched_from_no_source` then got
the block from that node. Neither walk checked the chain version or the limit of 16,384 sets.

Now the archive only follows roots, in one walk that reads ahead and also answers peers, and `BlockCheck` has all the rules. A set that has the wanted root and breaks a
rule ends the fetch at once, since every source has the same set under that root.

## Where the bytes wait

Nothing may be sent until the check has reached index 0, so the whole block has to wait somewhere. It waited in
memory, outside the plan.

| Place | For | Against |
| --- | --- | --- |
| Memory, with a line in the plan | Fastest | Four fetches of up to 70 MB are more than a limit of 256 MiB |
| The log for its own sets, a file for peers' sets | A fetch from the log writes nothing, and works on a full disk | Two direct reads of each set. Trimming can take a block from a slow reader halfway. Two paths |
| An unnamed file for all sets (chosen) | One path. A block that has begun to arrive can't be trimmed | Up to 70 MB for each fetch on top of `log-limit`. On a full disk a fetch over 128 KiB is refused as `busy` |

The second was argued, not built. The file has a checksum for each part, so that the disk can't change a checked byte.

| Peak memory of the node | In memory | In a file |
| --- | --- | --- |
| Idle, then four fetches of 63 MB from the log that nobody reads yet | 17 to 117 MiB | 17 to 24 MiB |
| The same from a peer | not measured | 14 to 18 MiB |
| Two nodes at full load with floods of sets, four clients fetching from the log, limit 237 MiB (the least) | 305 and 344 MiB | 142 and 145 MiB |
| The same, limit 256 MiB | not measured | 164 and 167 MiB |

The loaded runs shared their cores with builds. Most lost blocks, as did one without fetches, so they show memory only.
`reads.py commands` on the same busy machine, with the data folder in RAM, gave these medians for 40 MB: 94 ms before
and 102 ms after from the log, 258 and 297 ms from a peer.

## Answers in memory

Sixteen peers could each have 1.5 MB in flight, in a buffer that stayed for the connection's life. Now each has room
for 128 indices, and the eight of one fetch share 384 more: 2.4 MB for a fetch. A liar can hog the shared part, which
is why each peer's own part is not smaller.

A first version (`f899198`) refused any answer longer than its request called for. The mock of a distant peer in
`a_near_peer_that_trickles_does_not_spoil_a_distant_peers_answers` sends more than it is asked for, and so was changed
to send less. That was wrong: its answers then took just the 500 ms that decide whether requests grow, and the test
failed one run in four. The test is as it was, and a long answer is taken while there is room.

## Turns

A peer kept its place for as long as it gave a set every 2 s, and was never asked again once it had lacked one. So
eight peers that trickled kept out one that would have given everything (it gave 0 of 60 sets), and a block split
between two peers was `not_found` if the holder of its start answered first. Now a peer keeps its place only if it gave
over a third of what came in the last 2 s, and any peer is asked again, after the others, once the wanted root has changed.

That includes a peer that failed. At first a broken connection or a late answer counted as lacking the root then wanted, so one such
fault at a block's only holder gave `not_found`, however much had come. Now a failure ends a peer's part only if nothing came before it in that visit.

That was not enough. With 50 nodes and 20% loss, one node got `not_found` for a version that a peer held. Few nodes complete either half of a split,
and two lost SYNs already outlast the 2 s that a peer is given. No trace was kept, but a mock holder that is silent once gave the same answer.

| Option | Verdict |
| --- | --- |
| A longer time-out | Not built. Dead peers would keep the eight places for longer, and it only moves the limit. |
| Three or four tries | Not built. If one try in four fails, a sole holder is still missed by one fetch in 100 or so. |
| **Silence or a hang-up says nothing, so the peer queues again** | Chosen. The 20 s without a new set still end the search. |

The price is that `not_found` takes those 20 s whenever a listed peer is silent. A refused connection still counts at once.
