# The fleet of 0.7.0

These were the manual's figures until [each member had a machine](a-machine-for-each-member.md).

Runs on real machines test what loopback can't: round trips, lossy links and power cuts. The large run has 2,500 members and 5,000 observers, which join through entrypoints.
The other upgrades 2,500 listed members from 0.6.0 while blocks go by. Both have lying leaders and hostile packets.

| What was checked | Large run | Upgrade |
| --- | --- | --- |
| Wrong bytes, repeats, silent holes and false gaps | none | none |
| Honest blocks, counted at each node's consumer | all 8,077,500, of which 281 came as `late` | all 765,084 |
| Lies, counted at each node | all 427,500 | all 39,616 |

The machines are crowded and the blocks are small, so these runs test the protocol more than its speed. [Testnet](../docs/internals/testnet.md#across-machines) has the steps, and says what is checked.

![Left: each block's spread over the large run. It is 100 to 600 ms in the calm, rises to seconds once the power is back, and is as long as the partition for blocks that were led on its other side. Right: delivery and sync p99 of the undisturbed nodes over the whole run.](fleet-of-0.7.0.svg)

## Setup

| Part | Setting |
| --- | --- |
| Machines | 110 virtual machines with eight EPYC cores. Each runs 68 or 69 nodes, their checkers and a hostile sender. Tunnels carry its packets, and take over a core. Clocks are set to within about 2 ms. |
| Sites | Frankfurt has 37% of the nodes and stake, London 29, Virginia 16, Stockholm 8, Tokyo 5 and Singapore 5. |
| Network | Between sites, the round trips are cloudping.co's medians, of 18 to 247 ms, and 2% of the packets are lost. The MTU is 1,500. |
| Nodes | Stakes are shaped like a real chain's. Observers find their own upstreams, mostly among each other. |
| Leaders | Each block is one set of 30 kB. One leader in 20 lies. Slots last 400 ms for 20 s, and then 200 ms. |

```sh
keelway testnet plan --hosts HOST... --nodes 2500 --observers 5000 --entrypoints 110 --start-in 125 --start-over 90 \
    --seconds 250 --settle 45 --slot-ms 200 --slot-change 20 --block-bytes 30kB --noise 0.1 --lie-every 20 \
    --faults withhold --fault-nodes 2500 --fault-count 1 --first-fault 60 --fault-seconds 25 > plan.json
```

## Time to quorum

This runs from the leader's last send until consumers with 80% of the honest live stake have the block. The direct delay is the least that the round trips allow.
The [model](../docs/internals/relay.md#modelled) has the same stakes, sites and blocks, but 10 Gbit/s for each machine and no wait for a CPU. Each cell is p50; p99 over the blocks, in ms.

| Seconds | Case | Measured | In an earlier run | Direct delay | Model |
| --- | --- | --- | --- | --- | --- |
| 0 to 20 | Calm, in slots of 400 ms | 96; 194 | 88; 196 | 47; 114 | |
| 20 to 60 | Calm, in slots of 200 ms | 110; 279 | 91; 194 | 47; 114 | 60; 132 |
| 60 to 85 | A third of the members and observers withhold | 279; 667 | 171; 346 | 47; 114 | 92; 167 |
| 86 to 111 | They have stopped | 170; 794 | 115; 281 | 47; 114 | |
| 113 to 142 | Frankfurt has no power | 157; 461 | 148; 654 | 56; 110 | 116; 243 |
| 143 to 200 | It is back, and its 2,795 nodes catch up | 733; 1,711 | 682; 1,637 | 47; 114 | |
| 206 to 232 | Europe is cut off from the rest; its own blocks | 93; 1,152 | 75; 703 | 9; 16 | |
| 234 to 250 | The cut has healed, and all nodes catch up | 683; 1,324 | 837; 2,309 | 47; 114 | |

## The load of a node

| The median node | Member | Observer |
| --- | --- | --- |
| From the leader's last send until it has a block, in the calm: p50; p99 over all such nodes, ms | 100; 295 | 139; 377 |
| Delivery latency in the calm: p50; p99, ms | 8; 54 | 17; 59 |
| Delivery p99 over the whole run, ms | 221 | 221 |
| Cores in the calm, and over the whole run | 0.044, 0.062 | 0.044, 0.055 |
| Packets received a second | 419 | 286 |
| Peak memory, MiB | 50 | 35 |

All the nodes of a machine get each block at the same moment, and then wait for its cores and its one disk. In the calm the median machine was 52% busy, and 4,661 nodes had a delivery p99 over 50 ms.
The worst node's p99 over the whole run was 3.3 s.

## Catching up

| Fault, for 30 s | Members: the median and the worst, s | Observers |
| --- | --- | --- |
| Frankfurt loses power | 15, 107 | 47, 110 |
| A quarter of the nodes are cut off from Europe | 16, 20 | 19, 21 |

A node has caught up once it has every block, and gets a new one within 200 ms of its slot's end. For a minute after the power came back, the machines had little idle time, and few blocks came that soon.
So 1,938 nodes took over 30 s. Of those, 368 had not caught up when the partition began, and then had to wait for its blocks.

## The upgrade

On 38 such machines, with 400 ms slots, 248 members restarted on this version every 5 s, the largest stakes first. Another 24 were hostile.

| | On 0.6.0 | During the upgrade | The 50 s after it |
| --- | --- | --- | --- |
| Time to quorum: p50; p99, ms | 132; 223 | 121; 288 | 138; 358 |

A restarted node caught up in 0.5 s at the median, and 35 s at worst.

## Limits

- Each column is one run. The machines are shared and differ in speed: the hypervisor took 5% of the median one's time, and 34% of the worst's. The senders fell up to 0.4 s behind.
- A block of one set leaves at the start of its slot, so only leaders far from Europe can open [lanes](../docs/internals/relay.md#lanes). These runs don't measure what lanes gain.
- A slot is excused if its leader's node was down, or if a fault hit the leader as it sent and no node has the block. That was so for 63 of 1,140.
- Hung and full disks, wrong clocks and replaced machines were last tried at this size on [0.5.0](fleet-of-0.5.0.md).
- The upgrade and the earlier run were of earlier builds, and that run's verdict was `FAIL`. The [journal](records-and-observers-at-scale.md) says why.
