# Sources and multicast groups

**Problem.** An operator who pays for several feeds could not see which is worth it, and a multicast feed could not be taken at all (bug 525).

## Counting by source

| Option | Verdict |
| --- | --- |
| Count the workers' outcomes by address | The first plan, dropped on reading the workers. `duplicate` is given by the header alone, so a forger could fill the table. It also covers first copies of a set that is already recovered, which are half of an honest feed. And no first arrival time is kept to trail by. |
| Check every packet again | Exact, but it would hash the repeats that the workers take care to skip. |
| Sample whole sets | One signature check for many packets, but a budget of 640 packets a second is then five sets of two feeds. |
| Sample fragments by a secret hash, and check them on the pool | Chosen. A worker pays two multiplications for each packet, and copies about 640 a second. |

The sample halves itself whenever it is full, so a flood makes the figures coarser and takes no more time. Two traps followed from that:

- When the sample grows again, a repeat whose first copy was left out would count as first. So each slot keeps the highest level that it has seen.
- First times can't be kept for ever, and a replay of a forgotten fragment would count as first. So forgotten slots give only repeats.

A table that is ranked by first copies alone would lose a feed that is always second, which is the very one to learn of. Ranked by all copies, replays could push out the best feed. So it keeps 32 by each.

In a loop over 3 million packets, with rounds as at 300,000 a second, the sampler took 3.0 ns a packet, copies included. That is 0.1% of a core at full load. A whole node was not timed with and without it.

## Groups

A multicast packet goes to every socket on its port, and a node has up to 48. So a group gets one socket of its own. If `listen` has that port on all addresses, no other socket can bind it; the first socket then joins, and the others turn `IP_MULTICAST_ALL` off.
A membership dies with its link, and feeds often come by a tunnel, so the node joins again every 10 s.
I expected a second join to work alike in both families. It does for IPv4, but IPv6 refuses it whatever the link, which `multicast_groups.py` showed. So for IPv6 a fresh socket joins each time, and takes the last one's place.
