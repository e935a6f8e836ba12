# The network model

## The problem

A 40 MB block for 2,500 nodes is 208 million deliveries. The simulator runs real bytes through real logs, and can't do that. But the
questions about the tree are about tails: the last of 1,300 sets, at the worst node in a hundred.

## Design

| Option | Why not, or why |
| --- | --- |
| An event for each delivery | About 10 billion events for a run of 50 blocks. Reasoned only. |
| A sample of sets or nodes | It misses the one run in a block that reaches nobody, which turned out to be what matters under faults. |
| **Queue the relays' rounds, and compute any delivery on demand** | Chosen. |

Only rounds are simulated: 83,000 fragments a block. A delivery's time follows from its round, and its loss from a hash, so nothing is stored for it. For each set
and region, a bound on the k-th arrival shows that most sets can't be a node's last, and those are skipped.

Repair runs as real `Repairer`s for all nodes, on views made from those times. Faulty runs are paired with calm ones that have the same leaders and losses, so each block can be compared.
All cases took 6 minutes of CPU with the repair of 0.2.0, and 14 once repair stepped every 15 ms, on a busy machine. Half of that was working out positions of sets not yet sent, which is now skipped.

## What it found

- A leader must resend, or sets reach no node ([the tree](relay-tree.md)).
- The repair of 0.2.0 took 268 ms at the median for one lost set. It now takes 41.
- A node whose four partners all withhold never got its set.
- The target of half of Turbine's time can't be met by a tree that ignores location.

## Against real processes

`bench/uplinks.sh KEELWAY NODES MBIT 2 --block-bytes SIZE` runs real nodes on one machine, each behind its own rate limit, with 2% loss and no delay.
The model's flags for that are `calm --nodes NODES --upload MBITMbit --sites 0,0,0,0 --block-bytes SIZE`. Each row is one run of 20 blocks on a busy machine.

| Nodes, uplink, block | Real: until half have a block, ms | Real: a node's own delivery time, ms | Model, which allows 2 ms for that |
| --- | --- | --- | --- |
| 70, 66 Mbit/s, 400 kB | 17 | 4 | 13 |
| 70, 33 Mbit/s, 400 kB | 31 | 4 | 25 |
| 250, 20 Mbit/s, 30 kB | 92 | 10 | 86 |
| 70, 25 Mbit/s, 400 kB | 225 | 2 | 37 |

The model is 4 to 6 ms low, and a node's own delivery time on that machine explains most of it. A second run of the 250 nodes gave 115 ms, with a delivery time of 30.
The kernel here has no `netem`, so delay was not checked, only queues and loss.

Two runs did not agree.

- Eighty nodes at 100 Mbit/s with 1.2 MB blocks took 6.5 s where the model says 10 ms. With links ten times as fast they still took 440 ms, and up to 4 s. That is 512,000 packets
  a second through one locked queueing discipline on a busy machine, so the rig was at its limit.
- With links 88% full, real nodes took 225 ms and the model 37. The likely cause is that a leader's link also carries its probes and the repair that it serves, which the model leaves out.
