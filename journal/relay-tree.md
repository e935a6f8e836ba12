# The relay tree

## The problem

A leader sends each fragment once, and 2,500 nodes must each get it. The tree has to follow stake, differ by
fragment, and cost the same for each fragment at any cluster size. It must also be cheap for each slot, since
2,500 nodes share one machine in tests.

## Shapes considered

These were argued, not built.

| Shape | Why not |
| --- | --- |
| A stake-weighted shuffle for each fragment | Work grows with the cluster, 208,000 times a second. |
| One weighted order for each slot, permuted for each fragment | A cheap permutation of all ranks erases the weighting. One that keeps to the top ranks makes a few nodes carry a whole slot. |
| Fixed groups, each drawing a relay from its own members | A group with one large dead member gets nothing, and an attacker can aim stake at a group. |
| **Groups served by relays drawn from the whole cluster** | Chosen. |

The relays sit at evenly spaced points on a ring of stakes, so a node finds out by two divisions whether it
is one. There is no state for a slot. `cargo bench -p keelway-peers --bench fan_out`, on a busy machine, gave
20, 20 and 21 ns a fragment at 25, 250 and 2,500 nodes, and 34 ns at 20,000.

The leader's node is an ordinary member. Leaving it out would save one copy in 2,500, and would tie the tree
to the schedule.

## The fan-out

The same benchmark sends single 32:32 sets down the real tree on a model: 2,500 equal nodes, three sites 40 to
150 ms apart, recovered fragments relayed, no repair, and no queueing between sets.

Median time to recover, in ms, at 2% loss:

| Time to send a datagram | Fan-out 50 | 200 | 625 | 2,500 (one relay) |
| --- | --- | --- | --- | --- |
| 10 µs | 95 | 94 | 97 | 61 |
| 40 µs | 97 | 98 | 108 | 104 |
| 100 µs | 102 | 108 | 135 | 181 |

Share of live nodes that recover without repair:

| Fault | 50 | 200 | 625 | 2,500 |
| --- | --- | --- | --- | --- |
| 20% loss on each hop | 100% | 100% | 100% | 100% |
| A tenth dead, 2% loss | 100% | 100% | 100% | 100% |
| A third dead | 80% | 79% | 82% | 100% |

The guess was that the fan-out would matter. It hardly does; the number of hops does. One relay for all is
faster on fast links and far better with a third dead. But it makes one node send 3 MB for one fragment, which
loses on the slow, shared links of a test fleet, and makes a node's upload very uneven when blocks are small.

200 is as good as 50 on two hops, keeps a burst at 261 kB, and gives clusters of up to 200 nodes the one-relay
tree. The price is the 79%: above 200 nodes with a third dead, about a fifth of sets must come from the leader's
node by repair. On a network of 10 Gbit/s links, one relay would be the better choice.

## Sending

Measured with `keelway testnet --nodes 4 --load full --seconds 6` on the AVX-512 path, with `perf` on the nodes.
Both runs shared the machine with builds, so only the CPU figures and the outcome mean much.

| Sender | Relay CPU for each node | Relayed by each node | Blocks |
| --- | --- | --- | --- |
| One thread, `sendmmsg` of single datagrams | 0.83 cores | 243 MB/s | 48 of 60: one leader's node never got its block out in time |
| A thread for each owner, trains by `UDP_SEGMENT` | 0.67 cores | 286 MB/s | 60 of 60 |

A leader's node sends its whole block and its share as a relay in the same 400 ms, so the mean hid a saturated
thread. Trains save less than hoped, since a batch holds few fragments of one set, and in a large cluster they
save nothing except for `forward-to`. The two changes were not measured apart.
