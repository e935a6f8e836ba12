# Trusting the RPCs about leaders

## The problem

0.7.0 tried to find out which of its RPCs was right. When no blocks came, it put another RPC's leaders on trial, held the displaced leaders' packets, and stored a way back.
A model's review counted five bugs that this bred (4122, 4125, 5114, 5115 and 5119), and three that stayed open in the holding of packets (5116 to 5118). The manual had always said to name only RPCs that you trust.

## The rule

The leaders are those that most RPCs name, or the first one's in a tie. Nothing else counts, and `status` fails while RPCs disagree.

| Also considered | Why not |
| --- | --- |
| Keep leaders once one of them has signed a disputed slot, as 0.7.0 did | One block by a wrongly named key would then outvote every RPC for the epoch, and no change of the setting could undo that |
| In a tie, prefer an RPC that has never changed its answer, as 0.7.0 did | The operator could not tell from the setting who wins, and a first RPC that had been mended would lose to a wrong second one |

**The cost.** A first RPC that turns wrong beside one other RPC, or alone, now gets its way until it is mended. With two, `status` says so. With three, it is outvoted.

## RPCs that all lag far

The chain's clock shows such a lag at once, but that clock may be wrong, and a window that reaches so far lets one leader flood the node (bug 3003). So the node still waits 6.4 s for a block that is on time by the RPC.
It held the far packets meanwhile, in up to half of the sets' memory, which full load fills in well under a second.

It now turns them away. That equals a start 6.4 s later, so it is also unready from the first such packet on. A first version was unready for all 6.4 s, but a chain whose leaders wait for readiness then had no block to refute a slow clock with, and bug 3003 came back. The packets count as `turned_away`, which gives consumers `overload`, and the log and `status` name the lowest and highest slot.
Those packets are not checked, so a forgery can widen the range that is named. It can't narrow it.

## Stored data

An epoch's file that holds a trial opens as the displaced leaders, with their stakes. A `.trial` copy is never read, and goes when the next epoch is stored.
