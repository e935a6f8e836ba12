# Tickets

## The problem

Each forgery costs a signature check, so 0.6.0 holds about 125,000 a second for each core. A link of 25 Gbit/s carries 2.4 million. Even reading and discarding them takes about 1 µs each,
which is more than two cores. So no rule inside the node is enough: the kernel has to tell members from strangers before the socket, and drop only strangers.

[The manual](../docs/internals/floods.md) describes what was built. This file has the choices.

## Figures

Runs of 5 s on 32 cores of an AMD EPYC, by `keelway testnet`, in turn with 0.6.0. The flood begins with the first block, so its start is in the p99. A single figure is a single run.
The parts were turned off by two trial lines, which were not kept.

**All were taken before [bug 820](bugs/820-strangers-starve-at-peak-load.md) was fixed**, which they showed. At peak load the member read almost no stranger's packet, so those rows leave out the ration's 50,000 checks a second and the time before it begins.

| Case | 0.6.0: blocks | Blocks | Delivery p99, ms | Cores | Ticketed packets lost |
| --- | --- | --- | --- | --- | --- |
| A member at peak load on 8 cores, no flood | | 25 of 25 | 6.1 | 3.6 | 0 |
| With the peak flood | 0 | 25, 25, 25 | 10.0, 8.4, 48 | 4.2 to 4.6 | 0 |
| In pulses of 0.3 s | | 25 | 8.1 | 4.1 | 0 |
| Sent by 833 members under their tickets | | 25, 25, 25 | 32, 24, 21 | 4.3 to 4.6 | 0 |
| The same, with replays in place of the mix | | 25 | 38 | 4.9 | 0 |
| Through a veth, where the senders reached 2.0 of 2.4 million a second | | 25 | 17 | 5.7, and the kernel 5.2 | 0 |
| A member at full load on 2 cores, with 2.4 million forgeries a second | | 12 of 12 | 24 | 2.0 | 0 |
| The same without a ration | | 12 | 28 | 2.0 | 0 |
| Through a veth, where the senders reached 1.2 of 2.65 million | 0 | 4, 4, 4 | | 1.9, and the kernel 2.7 of 3 | 109,000 to 140,000 |
| A lone node at peak load on 8 cores, with the peak flood | 0 | 1 of 25 | | 7.1 | |
| With 840,000 hostile packets a second | | 25 | 29 | 7.1 | |
| With 420,000 | | 25 | 7.4 | 6.6 | |

The member did all its duty in each run on loopback. In the run with 48 ms, the senders were up to 520 ms late.
Four nodes with `--attack peak-flood` delivered all 32 blocks, but the machine could send each only 817,000 packets a second.

Two cores behind a veth fail, which is [bug 821](bugs/821-two-cores-behind-a-veth.md).

| What each part does by itself | Figure |
| --- | --- |
| Steering and priority | all the blocks: the row without a ration |
| The ration | a median of 7.3 ms in place of 10.5 on two cores |
| Suspension, and shedding | not measured apart. All 833 flooders were suspended, and no other |
| Sending tickets | a mean member's relay threads take 0.278, 0.287 and 0.279 cores, against 0.250, 0.270 and 0.251. That is 6 to 11% more, and 1% of the node |

Senders without tickets, at full load on 4 cores with 500,000 forgeries a second. Every run had all 12 blocks.

| | 0.6.0 | 30% without | 70% without | All without |
| --- | --- | --- | --- | --- |
| Delivery p99, ms | 16, 11, 19 | 14, 19, 15 | 50 | 16 |
| Cores | 2.9 to 3.3 | 3.3 to 3.4 | 3.4 | 3.3 |

## Choices

| Question | Options | Why |
| --- | --- | --- |
| Steer always, or only in a flood? | Always | With the smallest socket buffers, a pulse fills them in 2 ms, which is sooner than a new program is loaded. The price is twice the sockets, so one `poll` now precedes the reads |
| How does a probe carry a ticket, since 0.6.0 knows it by its length? | A longer probe beside the old one; or the ticket inside its 64 bytes | Inside. 0.6.0 sends the last 16 bytes back unread, and a new node puts its own ticket there. So one probe serves both, and its answer shows a downgrade, which no record can. The probe's tag fell from 64 to 32 bits |
| What does a ticket change with? | The slot; the hour | The hour. Probes and notes have no slot, and a node whose host sets the tip has none at its start |
| How are repeats found? | A table of every packet; samples by a keyed hash; samples at random | At random. A keyed hash misses a flood of one packet 15 times in 16, and a whole table costs a cache miss for each packet. Neither of those was built |
| Do packets outside the window count against a ticket? | No | A node with a wrong tip would suspend every member, and a leader could get honest relays suspended with a block at the window's edge |
| Whom to suspend when members flood with one copy each? | The most packets for their stake; the fewest new fragments for their packets | The second. The leader chooses the relays, so stake says little, and a sender that brings nothing new is missed least |
| 31 or 32 bits of prefix? | 31 | The kernel turns a comparison with a number over 2^31 into two instructions, and its limit is in bytes |
| Where does a spare's ticket key go? | The greeting; a record; its call for records | The call. 0.6.0 refuses a longer greeting, and a record would make the spare look like a member |

## Wrong guesses

- **Strangers who bring under 1/16 of the new fragments can be rationed.** With 30% of the senders on 0.6.0, ticketed packets complete most sets, and strangers add only the last few fragments of the rest.
  That share is tiny, and every block needs it. This was found by arithmetic, before a run showed it. Any new fragment from a stranger now ends the ration, and none begins before the open queue overflows.
- **Bad packets a second show a flood.** After a pause, the node reads a second of full load's forgeries in 100 ms. They are now counted at the time when they came.
- **A packet with only the right prefix can be treated as any stranger's.** It overtakes the others, so a member that guesses in probes would learn three prefixes a second, and could get their tickets suspended.
  It is now discarded while the open queue is behind.
- **A listed cluster has its records.** They were stored only without a list, and a node asked for one every 2 s. A restart would have been unprotected for many seconds.

## What remains

- A member can still guess prefixes slowly, since one probe in 800,000 has a right one, and timing may show which. Each finding suspends one ticket until that changes, within the hour.
- Whoever gets a new fragment through every 2 s, as a lying leader can, prevents the ration. Ticketed packets then have their priority alone; see the row without a ration.
- A primary that restarts has its spares' ticket keys only once they have called, within about a second.
- A member whose record names a new ticket key, after a change of keys, works out 2,500 secrets at 60 µs each. Its packets meanwhile carry the old key's tickets, and a spare's none.
- The pairs and their book take about 3 MB for 2,500 members, by their sizes. Like the peer list, they have no part in the memory plan.

## The tests were seen failing

Two builds each had several defences taken out, so some tests may have failed for a neighbour's fault.

| Taken out | Tests that failed |
| --- | --- |
| The charges for forgeries, waste and guesses, the switch of GRO, the rule against overtaking, the strangers' read in a full batch, the need for strangers, shedding and its order, and the clocks' slack | 11, and one never ended |
| The kernel's prefixes, a ticket's dependence on its pair, the former key, and keeping a peer's conduct | 17 |

That covers every test in `udp/ticket_tests.rs` and `tests/cluster/tickets.rs`. Those of `tests/tickets/secrets.rs` were not tried.
