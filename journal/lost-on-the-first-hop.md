# Sets that are lost on the first hop

## The problem

Over three sites with 8 MB blocks, 0.4.0's spread had a p99 of 447 ms in the calm and 1,234 ms after the largest stake lost power, on a floor of 130. The targets were 200 and 400.
docs/internals/relay.md has the rig. Every figure here is from it, with 60 blocks a calm run, so a p99 is about the worst block.

## The cause

Each machine logged its devices' drop counters every 20 ms, and a trial build logged each round. The drops were in the sender's tunnel device, whose ring holds 2,000 packets. The send reports success.

The guess was a burst of ours. It is mostly not: a machine dropped at 1,400 datagrams in 20 ms where it carried 2,800 at other times, and machines with more stolen time tended to drop more.
The tunnel's program stalls, and a leader that also has a third of the duty sends 148 datagrams for each set. So pacing can't cure it, and the sets must be sent again quickly.

Two of our own habits made it worse. A leader's neighbour fetched nearly every set by TCP, over that same link: about 200 MB of repair in a run. And a returning node relayed all that it fetched of the last 8 slots,
which dropped 124,000 datagrams, most of them within a second.

## Options

| Option | Outcome |
| --- | --- |
| Pace at 1,200 Mbit/s in bursts of 2 ms | Drops fell from 53,000 to 18,000, and the p99 from 1,032 to 705. It needs the true upload listed. Not kept |
| Poll sooner, wait for the tree at a slot's start, and a first allowance 16 times as large | 1,032 to 705. Repair still takes a poll, a request and TCP's slow start. The allowance was not kept, since it puts on one cold connection what four now share |
| Read the device's drop counter, and send the round again | Not built. It would act within milliseconds, but sees only one kind of link |
| Ask the leader without a poll | Not built. It saves one round trip, and leaves slow start |
| **Repeat a set whose echoes are late** | Chosen: 279, 500 and 287 with the wait for the tree. It is one round trip, over UDP, and mends the set for every node at once |

The builds in this table were made without inlining, by mistake, and were about three times slower. Compare them only with each other.

"Late" is TCP's RACK rule: 15 ms longer than the latest set that came back. Two first guesses were wrong:

- Repeats had a budget of 4,096 a slot, and one run's slowest block suggested that needless repeats had used it up. They now stop when nothing comes back, and have no budget.
- The leader's own duty was taken to fare as the other positions did. It leaves last in a round, so a full link drops it first. One block took 1.9 s, probably for that reason. It now counts for nothing.

## All runs of optimised builds

The p99 in ms. The machines differed from one sitting to the next, so compare within a row.

| Sitting | MTU | Calm, 0.4.0 | Calm, new | Worst block after the power loss, 0.4.0 | The same, new |
| --- | --- | --- | --- | --- | --- |
| Before the change of polls for an overtaken hole; up to 48% stolen | 60,000 | 1,049, 1,311 | **1,343**, 319, 254 | 770 | 258, 492 |
| With it; up to 27% stolen | 1,500 | 1,049, 109 | 205, 160, 152 | 2,425 | 475, **1,901** |
| Final: the leader's duty counts for nothing | 1,500 | 209 | 168, 160, 156 | 868 | 164, 295, 160 |

The last sitting was also the calmest, so it does not prove the last change. A link that stays overfull for a second, as in the run of 1,343, still costs a second. The single changes were not measured apart beyond this.

## The price

**With no loss at all, 0.4.0 is faster: 109 against 152 to 160.** Its fetches by TCP bring a far leader's neighbour the block ahead of the tree's two hops. We gave that up, because it costs
about ten times the repair traffic, much of it on the leader's link. Repeats without the wait for the tree were not run.

## Showing a queue's drops

fq_codel drops a packet after its send has succeeded. The queue's own counters, by netlink, include every other program's drops, and TCP causes those by design. Transmit timestamps belong to our own datagrams,
so the relay samples them. The sample must use the same socket, or fq_codel would favour it as a sparse flow. A destination counts only once a driver has stamped a packet for it, since some never do.
The test uses `pfifo_head_drop`, as the kernel at hand has no fq_codel. A tunnel device stamps a packet before it drops it, so the drops above still don't show.

Multicast left by the wrong link because Linux sends it by the device that has the socket's source address. It now leaves from an unbound socket.
