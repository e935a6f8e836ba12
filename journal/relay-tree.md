# The relay tree

## The problem

A leader sends each fragment once, and 2,500 nodes must each get it. Version 0.2.0 used two hops, groups of 200, and duty in plain
proportion to stake. That had been judged on equal stakes and single sets. A real chain's largest stake is 32 times the mean, which at
full load is 70 Gbit/s, and three quarters of the stake is in Europe. The old journal entry (see this file at 27597a1) had already seen that
the number of hops matters and the fan-out hardly does, and kept two hops for the sake of slow test links.

Figures marked "model" are from `keelway-model` ([its own entry](network-model.md)), as spread above the floor, p50 / p99 in ms.

## One hop or two

Both were built on the same caps, runs and batches: two hops in 5ea4711, removed in 0bf3c52.

| | One hop | Two hops |
| --- | --- | --- |
| Model, no fault, 16 blocks | 19 / 131 | 99 / 138 |
| Model, fleet of 1,000 machines at 200 Mbit/s, 60 kB blocks | 99 / 206 | 63 / 164 |
| 250 real nodes at 20 Mbit/s, until half have a block, two runs | 92 and 115 ms | 90 and 90 ms |
| Their own delivery time in those runs, on a busy machine | 10 and 30 ms | 36 and 37 ms |
| Real member at the mean stake, relay threads | 0.39 cores | 0.37 cores, in a run that did 88% of its duty |
| Real member at 32 times the mean, relay threads | 5.3 cores | 5.7 cores |

The model's 99 is unfair to two hops. It does not let a relay send a position that it has recovered while that position is still on
its way, and with two relays in a row, about half of the paths leave Europe. The Turbine yardstick does allow that, has the same three
legs and no link limit, and so bounds two hops from below: 22 / 116. One hop with real links beats that at the median.

Two hops win on slow links, by about 40 ms. They save no CPU, since the number of sends is the same. What decided it was faults. With one hop the
leader can replace every dead relay. With two it could replace only the first, or would need a permit for each of 13 relays in every datagram.
The two-hop fault cases did not finish in the model within 15 minutes of CPU, so that argument is reasoned and not measured.

## Half of Turbine's time is out of reach

| Model, no fault | p50 / p99 |
| --- | --- |
| One hop, runs of 1, 2, 4 and 8 sets (16 blocks) | 17 / 127, 18 / 131, 19 / 131, 28 / 136 |
| One hop, runs of 1, links without limit | 12 / 114 |
| Turbine-shaped, links without limit | 22 / 116 |
| The same if its nodes did not pass on what they recover (50 blocks) | 98 / 129 |

The guess was that Turbine would be near 80 ms at the median, because 32 of 64 paths often can't stay in Europe. That holds only for the last
row. Passing on recovered fragments removes it, and the real Turbine does that, so the yardstick does too.

The p99 is the same for every tree that ignores location: a leader in Tokyo reaches its neighbours by way of Europe. A leader that chose the nearest of
its five candidates would fix that, but duty would no longer follow stake. It was not built.

Runs of four cost 2 ms over runs of one and need a quarter of the sends. Runs of eight cost 9 ms more, since one round then takes 21 ms of a 10 Gbit/s link.
The first 32 sets of a block have runs of one, or a 60 kB block would go through 64 relays and not 128.

## The ring

- **In order of stake.** Evenly spaced positions on a ring in random order are as good as independent draws. In order of stake, any band of stakes gets
  its share to within one position. The smallest fifth of the stake then never takes a set below k, and adds at most 138 ms (model).
- **Turned by the golden ratio for each run**, not by a hash. A capped member runs at 80% of its link, where random arrivals would queue for about two rounds. Reasoned only.
- **Positions by reversed bits**, so that sets of any size are spread evenly without the tree knowing their shape.
- **A cap of a third.** In six nodes with real-shaped stakes the largest holds over half. Upload alone would leave it that, and its death would cost every set until noticed.
- **Substitutes have their own ring**, by spare upload. On the first ring, 40% dead would put the capped members at 133% of their links.

The price of caps is that small stakes gain duty: a fifth of the stake gets 26%, or 40% if every link is 10 Gbit/s.

## Finding dead relays

| Option | Why not, or why |
| --- | --- |
| Everyone probes everyone | 2,500 times the traffic, for something that only the leader uses. |
| Hearing a relay's fragments as a sign of life | With small blocks most relays are silent for minutes. |
| TLS connections | 2,499 handshakes for each slot. |
| **The leader probes by UDP just before its slot** | Chosen. Three probes a second for each node, at any size. |

A signed list of the dead, sent to all, would need no bytes after the fragment. But each forged list would cost a signature check. A permit
after the fragment is checked only once the fragment has proved authentic and new, and only by one of four possible substitutes.

## Resending

Probes can't see a relay that answers and withholds, or one that died a second ago. With a random third silent, about one run in each full
block reaches no node, and repair then has to spread it from the leader alone.

| Model, with the repair of 0.2.0 | Without resends, 16 blocks | With them, 50 blocks |
| --- | --- | --- |
| A third withholds: blocks missing after 4 s | 671 of 25,520 | 25 of 79,750 |
| 40% crashes: blocks missing after 4 s | 2,713 of 23,696 | 0 of 74,050 |

The last 25 went when repair learned to call new partners for a hole that none fills. What still misses the target of 400 ms is a set with 32 to 35 positions out.
Most substitutes have recovered it, so they take the resend for a duplicate, and the few nodes that lost some must repair.

Substitutes could instead ask the leader and relay what they repair. That resists a relay which sends only to the leader, but takes three and a half round trips to it. Not built.
