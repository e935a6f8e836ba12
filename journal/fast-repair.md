# Repairing one set quickly, beside hostile slots

## The problem

A set that the tree did not bring waited 150 ms for a poll of a random partner, and up to 100 ms more for a step to notice. The target is two round trips to a near peer, and 50 ms.
And a poll's answer was first come, first served: 32 slots of 2,060 holes filled it, and hid honest blocks for 38 s.

## Lost sets

Figures are from `keelway-model lost-set`: 2,500 nodes, 2% loss, 993 sets. A near peer is one of the nearest twentieth.

| Design | Repaired in, ms: p50, p90, p99 | Beyond two near round trips |
| --- | --- | --- |
| Stall after 20 ms, steps every 15 ms, the nearest of four random partners | 54, 251, 432 | 39, 197, 368 |
| And up to 64 partners tried after a start | 41, 93, 306 | 31, 65, 233 |
| The same without loss | 39, 69, 257 | 29, 49, 108 |

The target holds for most sets, and not for the tail. The model's run is 23 s long, so remote nodes are still looking for a near peer, and a lost TCP segment costs 200 ms.
Asking without a poll would save a round trip, but a node would then ask for what nobody has. Repair over UDP would avoid the retransmission wait. Neither was built.

## Withholding peers

`keelway-model third-withholds`, time added to a block at a node:

| Design | Run | p99, ms | Worst, ms |
| --- | --- | --- | --- |
| Poll all four partners | 2,500 nodes, 20 blocks | 221 | 3 blocks never came |
| And call two new ones, three times | 2,500 nodes, 15 blocks | 203 | 1,958 |
| The same | 800 nodes, 20 MB | 402 | 2,380 |
| A budget of 1,000 polls in place of 64 | the same | 320 | 2,363 |
| 128 polls, closer together | the same | 344 | 2,313 |
| And keep a partner that has just offered | the same | 301 | 875 |
| The same | 2,500 nodes, 20 blocks | 197 | 1,270 |

We guessed twice that the budget was the cause of the worst case. A trace of one node showed that it hung up on each new partner between its answer and the request, because that partner was far away.

With the smallest fifth of the stake withholding, the worst is 145 ms. With a random third, the worst misses the 400 ms target.

## Hostile slots

- An answer's 8,192 ranges are dealt out by the fair queue. A slot that loses some shows other ones at each poll. Before, its last ranges were never offered.
- One request spans many small stretches, so no new message was needed.
- Slots are asked for in the fair queue's order, at the cost of what each lacks. Turns of one request each were rejected without a trial: all 150 blocks would complete at the very end, and peers would read their logs in scattered pieces.
- A full queue to the disk holds back only the slots that are over their share.

In the simulator, a wiped node beside 35 such slots is ready in 575 ms, with every honest block.
