# A review of the use of keys

A language model that had written none of this code made the review. It is no audit by a cryptographer.
It covers the ticket secret, keyed permits, witnesses' seals, the ways in which records, spares and observers hand over ticket keys, steering and suspension.

The derivations held. The faults were in what surrounds them: who can make a node send its ticket, and how a ticket is told from the bytes before it.

## Found and fixed

| Bug | What | On running nodes |
| --- | --- | --- |
| [900](bugs/900-liar-gets-honest-ticket-suspended.md) | Any member could get an honest member's ticket suspended, by probes or by notes | both ways, each with a control |
| [901](bugs/901-unknown-ticket-hides-permit.md) | A wrong clock or a missing record made a relay overlook permits | with signed permits and a control |
| [902](bugs/902-fragment-cut-as-ticket.md) | A fragment that ended like a ticket was dropped | with a control |
| [903](bugs/903-signer-spoils-ticket-secret.md) | A signer that varies or fails spoiled the secret | no |
| [904](bugs/904-witness-loses-ticket.md) | A leader suspended its honest witnesses | among 16 members, and not among 34 |

900 and 904 have one root. A ticket answers for all that is sent under it, so **a new kind of datagram must either be rare whatever others do, or not count as waste**.

## What held, by reading

- **Nothing makes a node sign its secret's text, or a root.** It signs records, notes, ranks, permits, the pad of a sealed key and TLS handshakes. Each begins with fixed bytes that no other begins with, and is longer than a root.
  A remote signer that signs anything for anyone gives the secret away, but it gives away blocks too.
- **Keys are bound.** Each depends on the chain version, both identities, both ticket keys, the direction and the purpose. So a copied ticket key gains nothing, and no proof of possession is needed. Keys of low order are refused.
- **Ticket keys come only from their owners**, in a signed record or on a connection that has proved the key. An observer's own tickets are not honoured, and it can't displace a member at an address.
- **A keyed permit binds enough**: the leader, relay and chain by its key, and the slot, set, position and zone. It omits the root, which only a leader that signs two versions could use. Each guess at its 64 bits costs an authentic fragment.
  Summonses and reports share that key, but their first eight bytes are no slot that a window can hold.
- **Nobody else can mark a pair as lacking tickets.** That takes the 32-bit tag of a probe that is still unanswered. The peer's next ticket undoes it, and probes carry tickets regardless, so two nodes can't both stay without.
- **A suspension accuses nobody.** It reaches no proof, event or peer.
- **A restart, a takeover and two nodes with one key** have the same secret. After a change of keys, the old tickets last a minute.

## What is left, by reading

None of these costs a right answer, and none was run.

- **The kernel compares 31 bits.** Among 2,500 members, one guess in 860,000 hits some prefix, and 513 packets with it suspend that ticket. A guesser must learn which guess hit.
  The counts of ticketed packets and suspensions in `Status` and the metrics could tell it, so those should not be public.
- **One who sees a datagram** can have its ticket suspended for the rest of the hour. So can whoever gets a member's old address before its peers follow the move.
- **Nodes whose schedules differ** take each other's fragments for forgeries, and suspend each other's tickets.
- **After a downgrade to 0.6.0**, or while a relay's new record spreads, a leader's keyed permits to it fail until the next probe or a missing echo.
- **Crowding** suspends those who least often bring a new fragment. Liars who are nearer to the leader can thus put a distant honest relay ahead of themselves.

Two more were mended later. Each observer that came or went had the whole book of tickets made anew, and its arrival could undo a change of keys.
