# 10230: a member that loses a quarter of its packets falls behind, where 0.7.0 kept up

Status: fixed

Found by a model testing near relays. No release has it.

**Trigger.** In a cluster of over 64 members whose leaders steer, one member loses a quarter of its packets or more, and the others lose few.

**How it shows.** Its blocks come seconds late. These runs had 70 real nodes on one machine with no delay between them, and 30 blocks of 1.5 MB. Six members lost packets in both directions, TCP's too.

| The member loses | 20% | 25% | 30% | 35% | 40% |
| --- | --- | --- | --- | --- | --- |
| Its slowest block, in ms | 134 | 577 | 2,884 | 6,187 | 14,454 |
| The same with 0.7.0 on all nodes | 202 | 207 | 201 | 205 | 3,614 |

No block was lost in those 12 s. A longer or larger load was not tried, and a member that falls behind by the whole window would get a `gap`.

**Cause.** A leader sent 46 of a set's 64 positions, and held the rest unless it saw loss itself. At 30% loss the member lacked k positions of two sets in five, where with all 64 it lacked them for one in 4,000.
Repair then carried much of the load, over TCP on the same lossy link.

**Fix.** A leader [sends all parity at once](../all-parity.md).

At 38% loss, such a member's slowest block still takes 1.4 to 2.8 s, against about 1 s where nobody steers. [The journal](../near-relays-stay-the-default.md) has the trials.

**Test.** `a_member_that_loses_a_quarter_of_its_packets_keeps_up_as_it_does_with_the_tree`.
