# All parity goes out at once

## The problem

[Near relays](near-relays.md) came with a second idea: send 46 of a set's 64 positions, and hold the rest until echoes show a need. That cut the cost from 2.7 to 2.05, under the target of 2.2.
It rests on two things that do not hold. The leader must see the loss, and it can't see what one member loses ([10230](bugs/10230-a-lossy-member-falls-behind.md)). And it must still be there to send the rest ([10360](bugs/10360-held-parity-dies-with-its-leader.md)).

## The options

- **Hold:** 46 positions to near relays, and the rest only on need.
- **All near:** all 64 to near relays.
- **Split:** 46 to near relays, and the other 18 down the tree at once.

The commit "Give the parity that is held back switches, for the journal" has all three. Times are a block's excess at p99 in ms, on the real map with 2% loss, from one seed.

| Modelled: excess, and cost | Hold | **All near** | Split |
| --- | --- | --- | --- |
| Round load, calm | 16.7, 2.05 | 13.6, 2.71 | 15.4, 2.71 |
| A third withholds | 25.9, 2.07 | 23.9, 2.65 | 24.2, 2.60 |
| Four hostile seats | 27.3, 2.31 | 24.8, 2.81 | 25.8, 2.87 |
| 10% loss on every hop | 44.1, 4.32 | 37.7, 4.30 | 38.2, 4.23 |
| One proposer at peak load | 164, 2.38 | 164, 2.82 | 165, 2.78 |
| 200 members, of which ten lose a quarter | 976, 2.23 | 19, 2.74 | 96, 2.69 |

These runs had 70 real nodes under `keelway-spread`, in three sites with round trips of 4 and 60 ms. Each figure is one run, on a machine that was busy with other work.

| Real nodes | 0.7.0 | Hold | **All near** |
| --- | --- | --- | --- |
| A third of the members suddenly withhold, and the leader dies: blocks lost, of 8 | 0 | 1 | 0 |
| A fifth is suddenly lost on every hop, and the leader dies | 0 | 2 | 0 |
| Six members lose 30%, with blocks of 300 kB: their excess at p50; p99 | 12; 66 | 485; 2,375 and 348; 2,302 | 21; 47 |

```sh
keelway-model calm --nodes 70 --sites 4,60,60,60 --block-bytes 240kB --blocks 64 --loss 0 --layout > cluster.json
keelway-spread cluster.json KEELWAY --hit 8 --leaders-die 20    # or --lossy 30
```

For the first row, every third group of three nodes was marked as faulty in that file. The first runs lost every block with every version, since the rig cut a leader off 10 ms after its host's call, before the busy machine had carried its packets.
It now counts from when it sees the last set.

## The choice

All near. Holding saves a quarter of the bytes, but loses blocks that 0.7.0 delivered, and is no quicker in any case. So **the target of 2.2 is missed:** five seeds cost 2.70 to 2.77, where the tree with lanes costs 4.58.
That of 20 ms is now met on all five, with 11.9 to 19.3 ms, where one had 21.6. Crashes cost more, since members keep sending to those that are down: 4.48 in place of 3.74 with a third of the stake.

Not built: handing the held parity to near relays, which would keep it for repair and send it to members that say they lose much. It could have most of the saving back, but needs a new kind of permit and a way to ask.

A leader's near relays can still all fail together with it, where the tree's are spread by stake. Split does not mend that, since 18 positions recover nothing.

## Near relays behind the leader's link

A leader can't see which members share its link ([10140](bugs/10140-near-relays-share-the-leaders-link.md)), but they are nearly always in its building. So a member that has ever answered a probe within about 2 ms is no near relay.
One late answer does not bring it back. Members in other buildings of one region are 2.7 to 5.5 ms away on the model's map, so no modelled figure changes. Where a region's members are all closer than that, the tree and lanes carry the block.

| Real nodes, 24 blocks of 120 kB: the others' excess at p50; p99 | 0.7.0 | Before | **After** |
| --- | --- | --- | --- |
| Ten members behind 90 Mbit/s, and sets spread over the slot | 18; 24 | 21; 43 | 21; 44 |
| The same, with each block submitted at once | 60; 83 | 77; 192 | 66; 110 |
| Sixteen behind 150 Mbit/s, at once | 52; 70 | 70; 201 | 58; 85 |

These are `--rack` runs, in which nobody else is near the leader, and the last column also sends all parity. They did not show the delays of seconds that the bug's own runs had, and those were not repeated.

Reasoned, and not built: leaving out the leader's subnet, which would end near relays on any private network, and backing off when far members answer late, which comes after the first block has filled the link.

## Trials that gained nothing

Each is a commit that begins with "Try", and was removed in the next.

| 200 modelled members, 30% loss on every hop ([10361](bugs/10361-heavy-loss-on-every-hop-needs-more-repair.md)) | Excess at p99, on three seeds |
| --- | --- |
| The tree | 206, 217, 188 |
| **Near relays** | 1,198, 862, 533 |
| A set is short below 46 positions, and not 36 | 1,264, 841, 467 |
| A short set gets all its lost positions again | 1,283, 852, 373 |
| Both | 639, 649, 606 |

For [10120](bugs/10120-relays-that-hide-from-a-far-leader.md), sets that only a minority of monitors lack got their own allowance for rerouting, so that they could not use up that of hidden sets.
The blocks that need repair went from 1,928 to 3,067 on one seed, and from 4,954 to 3,282 on another.
