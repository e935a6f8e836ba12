# 10230: a member that loses a quarter of its packets falls behind, where 0.7.0 kept up

Status: open

Found by a model testing near relays. No release has it.

**Trigger.** In a cluster of over 64 members whose leaders steer, one member loses a quarter of its packets or more, and the others lose few.

**How it shows.** Its blocks come seconds late. These runs had 70 real nodes on one machine with no delay between them, and 30 blocks of 1.5 MB. Six members lost packets in both directions, TCP's too.

| The member loses | 20% | 25% | 30% | 35% | 40% |
| --- | --- | --- | --- | --- | --- |
| Its slowest block, in ms | 134 | 577 | 2,884 | 6,187 | 14,454 |
| The same with 0.7.0 on all nodes | 202 | 207 | 201 | 205 | 3,614 |

No block was lost in those 12 s. A longer or larger load was not tried, and a member that falls behind by the whole window would get a `gap`.

**Cause.** A leader sends 46 of a set's 64 positions, and holds the rest unless it sees loss itself (`Reserve::can_hold`). At 30% loss the member lacks k positions of two sets in five, where with all 64 it lacked them for one in 4,000.
Repair then carries much of the load, over TCP on the same lossy link.

A fix needs a way for such a member to get more without TCP, such as parity over UDP from its partners.

```sh
keelway-model calm --nodes 200 --block-bytes 10MB --blocks 12 --lossy-nodes 25 --validators FILE --round-trips FILE    # 976 ms at p99, and 38 with --tree-only
```
