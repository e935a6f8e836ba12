# Records and entrypoints

## The problem

Every operator had to keep the same peer list, by hand, in each epoch. A move was told by a TLS greeting to each peer and a TLS call back from each, so the last of 2,500
followed after 8 s ([bug 80](bugs/080-slow-moves.md)).

## Two tables, not one

A review had proposed that the highest record wins everywhere. That can't hold what the manual promises: a second node with the same key signs a newer record and must take nothing, and a stand-in has a lower
takeover than the dead node. So a node keeps two things apart.

| | Rule | Decides |
| --- | --- | --- |
| The book | The newest record of each key, wherever it came from | who has duty, and where to ask |
| The locations | The old rule: the key is proved at the new address, and the old one is silent or outranked | where fragments go |

The book converges without any trust, and a replayed record can at most cause a question. A record from a node that is not the followed one stays out of the book, and the member signs above any that gets in.

## Notes

| Option | Verdict |
| --- | --- |
| Spread records by TLS, and call back | Not built. A node admits 1,000 handshakes a second, so 2,500 calls back take 2.5 s by themselves |
| Datagrams under the pair's X25519 secret | Not built. A node on an empty folder has no peer's ticket key, and the first use of each costs about what a signature check does |
| A signed question and answer, each with the sender's record | Kept |
| Send them only once the vote is won | Not built: the vote takes 1 s, and the old address then needs 0.6 s more |

A lost note must not move a member, so a silent old address is also greeted. That keeps a member of 0.6.0 in its place too.

In the seeded world, with 2,500 members, round trips of up to 200 ms and 2% of notes lost:

| | The last peer follows after |
| --- | --- |
| Greetings only (0.6.0, no loss) | 8 s |
| Notes, with a list; the old address refuses | 1.1 s |
| Notes, without a list; the old address drops packets | 1.6 s |

That world has no CPU. `cargo bench -p keelway-peers --bench moves` has 2,500 greeters with real sockets on 16 cores of a machine that other work kept busy. Each row is three moves:

| | The last peer follows after, s | The moved node's thread is busy for, s |
| --- | --- | --- |
| First version, while the peers also exchanged records on those cores | 2.0, 2.4, 18.7 | |
| Without that exchange, at a load average over 100 | 6.8, over 20, 4.0 | 2.5 to 4.6 |
| The same again, built with more inlining | 1.41, 1.42, 1.36 | 1.9 to 2.0 |
| One round of notes, and 2 s more for the mover's answer | 0.82, 0.83, 0.85 | 0.9 to 1.0 |
| No note is read, so all are greeted after 1.5 s | 4.0, 4.0, 4.0 | 1.6 to 1.8 |

The floor is the 0.6 s that the old address gets. The mover checks three signatures and makes two for each peer, which is most of its thread's time.
The first version sent all notes twice, at the start and after the vote, and peers gave up on a late answer. The two fixes went in together, so their separate gains are unknown.

Among 100 whole nodes without a list, on four cores, all followed a move to an empty folder after 1.25, 0.97 and 1.24 s, counted from before the node's start
(`KEELWAY_MEMBERS=100` for the test `many_nodes_join_at_once_and_all_follow_a_move`). All 100 had joined and agreed 12.5 s after the last one started.

## What did not go

Records replace the greeting of every peer, but the code for it stays for peers that answer no note, as those of 0.6.0. The vote stays whole. It carries the proof between two rivals that can't reach each other,
and the takeover that an empty folder inherits, and 0.6.0 needs answers to both. So this change only added code.

## Wrong guesses

- **Notes made peers follow too soon.** A peer forgets a takeover when it follows a stand-in, and the stand-in had heard of that takeover from the greetings. Two seeded tests failed. An answer now reports the last move, and a peer remembers
  a displaced takeover for 4 s.
- **The only member's nodes never met.** With a list they meet at the listed address. 23 of 600 seeds failed until they looked at the entrypoint.
- **Only a member's record need be in its own book.** Seed 865, past the 600 that run by default, had an entrypoint with no live voter. Joiners got no record of it, and took themselves for the only member.
- **A stalled member tells everyone that it is back.** It skips peers that have called it, and a peer's check of a note is such a call. Two of 150 peers stayed with the second node until that check looked again.
- **A closed TCP port kept a moved node `joining`.** Now a note proves the key, so `a_moved_node_whose_port_opens_late_becomes_the_member` closes both ports.
- **The list's tree would do.** A shorter stretch shifts all that follow it on the ring. Liars with 1% of the stake, who gave two nodes different uploads, changed the relays of 6,262 of 6,400 fragments.
  `Tree::steady` lays the ring out for equal uploads, and hands on only what a smaller one can't carry, so they now change about their own 1%. The price is that an upload over 10 Gbit/s brings no more duty.
  Letting an upload only fall within a day was the other option. It needs clocks, and leaves large liars a third of each day. Who has a record still shifts the ring ([bug 740](bugs/740-a-record-that-only-some-have.md)).
- **Eight different voters, drawn by stake, are a fair sample.** Beside three large members, five of them are the cheapest keys. Voters are now drawn with replacement. One cheap key's word could still give an empty folder a takeover, which now needs a third of its votes.

## Stakes

Only some RPCs give exact stakes, but all give the same leaders. So duty follows the count of leader slots, also for a host's epoch if its leaders follow its stakes. With 108,000 draws, a validator with 0.04% of the stake
gets its share to within about 15%. One that leads no slot is known only to nodes with exact stakes. It has no duty, but its record changes the count of members, and so the caps.

## Memory

Notes and pages were at first outside the memory plan, and pages that came in had no bound together. Pages in both directions now share 3 MiB, and the plan counts 7 MiB.
A member's least limit was 253 MiB in 0.6.0, and many run at 256, so the least could not rise. The pool's reserved part pays, since only it can borrow the memory back.
Sharing repair's 5 MiB for unread answers was not built: a crowd of joiners would end the entrypoint's repair calls. The book itself has no part in the plan, as a peer list has none.

## Not built

A record never expires. That would need all nodes to drop it at the same slot, or their trees would differ.
