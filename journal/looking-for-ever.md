# Looking for a block for ever

## The problem

Version 0.3.0 asked peers before it let a slot end: 32 witnesses, the slot's leader, and six kinds of patience. It asked one peer for one slot four times at most.
Each of those guessed whether a peer was dead or only slow, and random fault runs lost blocks that live peers held: a lone holder that was cut off, three other peers that answered first,
45 s of a slow link, a spare whose primary was still filling. Slots now [end by a timer](late-blocks.md) and a block can follow as `late`. So repair has only one thing left to ensure:
sooner or later it meets a holder, at a cost that 2,500 light nodes can bear for ever. "For ever" is the normal case, because a skipped slot looks like a missed one.

## The sweep

While any past slot is lacking, a node visits the peers in the order of the list, from a random place. A visit is one poll and one survey (`repair/sweep.rs`).

| Option | Verdict |
| --- | --- |
| Swap the four partners faster | Reasoned only. Random draws have no worst case, a dead peer holds a place for 2 s, and a partner that trickles holds it for good. Live repair would also lose its warm connections |
| Ask the slot's leader first | That was the leader call. It misses a holder that did not lead, and 2,500 nodes would call one leader for each skipped slot |
| Visit quickly only while a block is known to be missed | Reasoned only. One false parent in every 20 slots keeps every node at the quick pace, and a fork that nothing descends from is never known |
| Rely on spreading alone | It fails where the others don't want the block: they are new, or run 0.3.0 |
| **Visitors beside the partners, at a pace set by the cluster's size** | Chosen. Up to 181 members every peer is visited in time. Above that, one visit in 3 s and spreading do the job |

| Case | Result | How |
| --- | --- | --- |
| 2,500 members, a third dead, the lone holder has the least stake | 99% have the block 35 s after the holder is back | `cargo test -p keelway-peers --test late -- --nocapture`: real repairers, with answers and transfers that take no time |
| 32 real nodes, one holder cut off for 22 s | 3.4 s after the heal | one run, on loopback, window of 20 slots; three nodes were watched |
| The same, with 28 of them new | 11.1 s | one run |
| 5 nodes, the holder runs 0.3.0 | 0.8 s | one run. In another, a node of 0.3.0 got a late copy both by id and as ranges |

The sweep also replaced two older loops: a survey of every partner each 15 s, and a new partner each 3 s while a slot was skipped.
A skipped slot now doubles the polls for 16 slots, where it did so for all 150.

What it costs: a cluster of 24 makes 1.3 more TLS handshakes a second on each node. In a profile of 24 light nodes, all handshakes' curve arithmetic was 6% of the CPU.
Each survey names every hole in the log, at 16 bytes a hole. A light node whose log holds a day with one slot in 20 skipped sends about 170 kB a visit. That was not measured.
Surveying old holes less often would break the promised time for them, and a summary of the holes needs a new message.

The server leaves the slots that it lacks too out of a survey before it looks at its log. Otherwise every slot that a liar left unfinished would cost a read in every survey.

## Surveys cover the window too

At first a survey left the window to the polls, as in 0.3.0, and a host that was 800 slots behind got quicker polls. That was a wrong guess: the host did not advance one slot in 30 s.
A poll is answered from memory, and the peers had closed those slots. Now a survey covers every lacking slot, a poll's answer does not take back a whole block that was offered,
and a partner that is ahead is surveyed whenever the window moves. The host reached the tip in 4 s.

## Backing off without counting

Four tries for each peer and slot did one useful thing: a damaged record did not get its holder replaced before it gave the other slots. Two replacements were weighed.
A pause for each peer and slot runs out together with the peer's own pause, so the bad slot is asked first again. The one chosen asks a peer last for what it has failed to give.
A timeout marks no slot, or one blip would send the oldest slots of a fill to the back, where peers trim them first.

## Late blocks

A late block is a fetch by id from the partners that offer it. So the fetcher lost its I/O (`fetch/mod.rs`), and the simulator runs it for both.
Its turns and stand-by became one race: the winner is asked again, alone while its answers are quick and full, and the losers rest for 0.5 s. The old fetcher's tests pass unchanged.

Strictly one block at a time would let a lying leader trickle its own block and hold up all others.

| Option | Fault |
| --- | --- |
| A least rate | At any rate that a slow link reaches, a block of 65,536 indices takes minutes |
| Cut the fetch short when others wait, with a doubling allowance | The draft is lost each time, so a stream of new liars starves a large honest block |
| **Other partners get a fetch beside a slow one; the fourth makes way after 3 s** | Chosen. Three always run to their end, and the ledger still takes one at a time |

The first version ranked partners by their failures on the present connection. A visitor that was cut short left, came back clean, and won again with its older slot, so the honest holder never had a turn.
A test with ten tricklers showed that. Failures are now kept by identity.

At first only blocks came late. After a partition of 14 s with a window of 10 slots, six nodes then missed 26 of 150 lies, where 0.3.0 missed 12: the slots had ended, and took no proof.
Now an ended slot still wants a proof, which goes to the ledger as a late block's conflict does. The same run misses 12 again, all of them `split` or `parent_root`: lies that no node held a proof of. [Both are now accounted for](parent-root-of-closed-slots.md).

## Half of the log

With final gaps, the rest of a long outage stayed unfetched by itself. Now the sweep would fetch it as soon as the allowance was renewed.
A limit on the filled bytes that are in the log at any time needs no list of slots, but it leaves nothing for the next outage or a lone late block until the log has turned over.
So the slots that did not fit are remembered for the run (`repair/budget.rs`). Only slots from before the fill began can be among them, so a liar who keeps a fill alive can't shut out later ones.

## Spares

Peers know one address for a key, so only the new member can reach a demoted primary. It visits the nodes that follow it, and does not count their answers as contact with the cluster.

Protocol 2 has no way to say "I am cut off". A primary that is cut off answers its spare's poll with "catching up" whenever the true answer would offer nothing. The spare counts only
other answers as contact, so it stops being ready up to 8 s after its primary lost the last peer. It still surveys and fetches.
