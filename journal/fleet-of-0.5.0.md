# The fleet of 0.5.0

This was the manual's page until [the runs with records and observers](records-and-observers-at-scale.md).

A run on real machines tests what loopback can't: round trips, lossy links, power cuts and disks that fail. This one has 2,500 nodes on 120 two-core machines in three sites,
with hostile members, lying leaders and eight kinds of fault.

| What was checked | Result |
| --- | --- |
| Wrong bytes, repeats, silent holes and false gaps | none |
| Honest blocks that reached every live node's consumer | all 1,999,800, of which 80,417 came as `late` |
| Lies that every node reported | all 86,265 |

Delivery latency runs from the kernel's receive time until a consumer holds the bytes. [Testnet](../docs/internals/testnet.md#across-machines) has the steps of such a run, and says what is checked.

![Left: each block's spread over the run. It is 150 to 600 ms, rises to seconds after each large outage, and is as long as the cut for blocks that were led on the other side of one. Right: delivery and sync p99 of the undisturbed nodes over the whole run.](fleet-of-0.5.0.svg)

The dots above 10 s are blocks that were led on a machine or in a site that was cut off. They reached the others once the cut had healed.

## Setup

| Part | Setting |
| --- | --- |
| Machines | 120 virtual machines with two EPYC cores, 8 GiB and ext4. Each runs 20 or 21 nodes, their checkers and a hostile sender. One more stands by. |
| Network | The round trips between the sites are 90, 140 and 200 ms. Those links lose 2% of the packets, and hold back 5% for 10 ms. The MTU is 1,500. |
| Members | Stakes are shaped like a real chain's. 25 members withhold, forge, echo, answer slowly, flood requests or lie in their answers. |
| Leaders | Blocks have 30 kB, since the machines have no CPU for more. One leader in 20 lies, with every conflict, split blocks and five floods at 0.15% of their size. |

```sh
keelway testnet plan --hosts HOST... --nodes 2500 --hostile 25 --seconds 370 --settle 80 \
    --block-bytes 30kB --noise 0.1 --flood-scale 0.0015 --lie-every 20 --floods-together 1 \
    --lies equivocation,bad-set,overlap,parity-overlap,chain,past-end,parent,parent-root,split,parity-overlaps,unfinished-sets,wide-sets,holes,overlaps \
    --node-arg=--log-limit=128MiB > plan.json
```

## The first 70 seconds

No fault was in force. The median node had a delivery p50 of 23 ms and a p99 of 100 ms, on 0.02 cores. The median machine was 52% busy, much of it with the tunnels that carry its packets.
All the nodes of a machine get each block at the same moment, and then wait for its two cores and its one disk. So latency follows the machine:

| Time that the hypervisor took from the machine | Nodes | Nodes over 50 ms | Delivery p99 of the median and the worst node, ms | Sync p99 of the median node over the whole run, ms |
| --- | --- | --- | --- | --- |
| under 1% | 41 | 17 | 45, 66 | 66 |
| 1 to 3% | 618 | 595 | 78, 201 | 91 |
| 3 to 5% | 660 | 660 | 100, 209 | 95 |
| over 5% | 1,136 | 1,136 | 117, 983 | 117 |

From the leader's last send, a block took 193 ms to reach a node at p50, and 442 ms at p99. [Relay](../docs/internals/relay.md#modelled) has modelled figures, which leave out waiting for a CPU.

## Faults

| Second | Fault | Nodes | Caught up after, s: the median and the worst node |
| --- | --- | --- | --- |
| 81 | The machines of the three largest stakes lose power for 12 s | 63 | 7.2, 9.3 |
| 85 | One disk hangs and one is full, for 25 s | 40 | 0.6 at worst |
| 86 | A restart with the clock 5 minutes fast, for 25 s | 20 | 0.3, 0.6 |
| 87 | A restart with the clock 5 minutes slow, for 25 s | 20 | 6.2, 8.0 |
| 97 | Two disks are held to 100 operations a second, for 25 s | 40 | at once |
| 121 | One machine is cut off, for 100 s | 20 | 39, 45 |
| 131 | A third of the stake loses power for 90 s | 784 | 34, 172 |
| 247 | A machine is replaced. Its nodes start empty at a new address, and no list is edited | 20 | 140, 141 |
| 267 | A site with a third of the stake is cut off for 90 s, with leaders on both sides | 804 | 36, 54 |

The replaced nodes, and 84 of those that had lost power, had not caught up when the site was cut off. They then had to wait for its blocks, which is why they took over 100 s.

After each of the two large outages, nearly every node fetches at once, and the machines are saturated for about 45 s. That bounds the catching up, and it delays live blocks by seconds.
Over the whole run, the nodes that no fault hit therefore had a delivery p99 of 0.4 s at the median, and 1.3 s at worst. No node grew past 41 MiB.

## Limits

- Each figure is from one run. The machines are shared and differ in speed, and the hypervisor took 10% of the median one's time. The senders fell up to 1.1 s behind.
- On the same machines, version 0.4.0 caught up from the three long outages in 24 to 26 s at the median, but some of its replaced nodes never did ([journal](handshakes-in-a-large-cluster.md)).
- The links carry far less than full load, so this run tests the protocol more than the throughput.
- Nodes on one machine share its faults, disk and cores. Nodes in one site reach each other without added loss or delay.
- A slot is excused if its leader's node was down or refused the block, or if a fault hit the leader as it sent and no node has the block.
- A node at a new address owes the last 100 slots before its start, and all later ones.
