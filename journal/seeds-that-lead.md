# Seeds that lead by `MayLead`

## Fourteen seeds that failed on ac700273

A model ran 3,000 new seeds of the simulator of whole nodes, and 14 failed (bug 12008). Each was run again on that commit, and judged by its faults and its failure. Three needed their traces.

| Seeds, less 61,300,000 | What failed | Who was wrong |
| --- | --- | --- |
| 568, 2382 | Starters without a peer list were ready beside members that were cut off | The node: bug 12001 |
| 1358, 1894, 2567 | Members with empty or very old disks founded a cluster anew, and were ready | The node: [bug 10320](bugs/10320-wiped-members-forget-the-others.md) |
| 590, 749, 2810 | Such members said that nobody had a forgotten member's block | The node: [bug 13004](bugs/13004-wiped-majority-denies-a-block.md), which is open |
| 600, 964, 2271, 2773 | A call said `unscheduled` while the node had yet to get that epoch from its RPC | The check, which has been [replaced](checks-that-refused-true-answers.md) |
| 2883 | No `gap` had come 60 s after the last fault | The check, likewise. With a window of 60 s, the gap was due 2 s later |
| 1935 | 30 s after a takeover, an observer on links of 64 kbit/s named a gap with one unreachable peer, for a block of the new primary | Not settled. The answer admits its doubt, but the check expects the observer to have found the new primary by then |

On a later build, 2773 failed in another way. The simulator's host signed a block by the true clock while its node, whose RPC had lagged, still lacked that epoch. The node refused the block, and the check demanded it. That check is unchanged.

## Why the simulator had missed the false parents

Its hosts led whenever their node was ready, on the newest block that they had, and a fork failed no check. The check of a start counted only peers that had served all along, so it allowed members that restart together to be ready with nothing.

| Step | Seeds that failed on the code before [the rule](evidence.md) |
| --- | --- |
| Hosts lead by `MayLead`, chains fall quiet, and the checks go by the members' disks | 0 of 240 |
| One outage is also aimed: a member is away until its own turn, or all restart together after some had stopped earlier | 23 of 120 |

Random faults seldom end in the very slot that their victim leads, and any second fault gives the node an excuse. So half of these seeds have no other fault.
The 23 include an old parent after a pause (12003), a second chain after a wipe (12002), and starters that lacked the blocks on each other's disks (10305), with and without a list and a cut.

These seeds begin at 1,000,000,000, so that all lower ones keep their workloads. They have no slow follower: hosts that ask `MayLead` skip slots when the tip comes from an RPC, so a follower at a share of the full rate was not slow, and two of 200 seeds failed for that.

Not covered: the lying peers turn a `List` into the older `Holdings`, so none lies about its newest blocks or about being ready.
