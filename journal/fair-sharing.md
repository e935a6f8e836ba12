# One fair queue for everything that slots share

The order, the bound and the tip's weight here are superseded by [cost for each recent packet](cost-per-packet.md).

## The problem

Each attack on 0.2.0 that hurt an honest block found another queue that was first come, first served: the ledger's, the relay's, a poll's
answer. A defence for each had not converged.

## The order

Options, all only reasoned about:

| Option | Why not |
| --- | --- |
| strict priority for the tip | a liar next to the tip starves repair of every older slot |
| deficit round robin | an honest item waits for a whole round: 55 hostile slots, a quantum each |
| start-time fair queueing | it must remember a slot whose queue has emptied |
| self-clocked fair queueing, by finish time | chosen: an empty slot needs no state, and an item waits for about its own cost from each rival |

The tip and its two neighbours weigh 64, a little more than a third of a window together. An item's turn is worked out when it comes to the
front of its slot, so a move of the tip takes effect at once.

## The bound

The ledger's reports may not be lost, so evicting from the longest queue was out, and the bound had to be a question that a source can ask. A share
of `limit / slots` is no bound: slots that come one after another get a half, a third, a quarter. A dynamic threshold (hold no more than is
free) is a bound, but 55 slots that fill up in turn leave nothing. So only the three slots at the tip get that threshold. The others share a
quarter, and after that each has room for 1/1024.

## Releasing a backlog

A leader can log 16,383 sets in each of 55 slots, and release them all with 55 packets. The first version let slots take turns, at 1,536 events a
commit. That protects the commit but not the consumer, which reads in log order: commits can come every 0.3 ms, so the limit was none. The backlog now
also has a rate, 600 MB/s with 2 KB added for each event, which is below what a consumer reads. Its burst is 24 MB at the tip, so an honest late set
still releases 20 MB at once, and 6 MB elsewhere, so that liars can't use up the tip's.

The cost is that a set and the ranges that it releases no longer always share a commit. A start therefore gives every slot a turn.
