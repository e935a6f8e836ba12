# What History knows

To pass over a slot says that no peer that can be reached has a block of it. History used to say so on the word of eight peers, of a timeout, or of one leader. This entry has the choices behind the fixes of bugs 46 to 55.
Only the chosen options were built, and the figures for 2,500 members are arithmetic.

## Whom to ask

| Option | Requests for 10,000 slots among 2,500 members | Verdict |
| --- | --- | --- |
| Eight peers, and the rest under a missing parent | 1,250 | Wrong: it misses a fork block that one peer keeps. |
| Every peer lists every slot | 390,000 | A node keeps connections to 96 peers, so nearly each is a handshake. Chosen for up to 33 members, where it also finds every version. |
| Every peer is asked at each empty slot | 2,500 for each run of skipped slots | As many, if one slot in 64 begins such a run. |
| Eight list 2,048 blocks ahead, and the rest are asked once about all the empty slots among them | 13,750 | Chosen above 33 members. `Blocks` already takes many runs, so peers of 0.4.0 answer too. |

All searches of a node share one pace of 62 calls a second, after a burst of as many. So if every member searches at once, each makes and takes about 62 handshakes a second. The [storm](handshakes-in-a-large-cluster.md) after a move had about 40 each way for each node, but on two cores that 20 nodes shared.
A search stops as soon as a peer lists a block, and goes on with the slots that are still empty, or a thousand holders would each list the same page.

## When a peer is left out

Liars must not hold a call for ever, and an honest peer's record must not decide a verdict. The contract allows one way out: a peer that gives nothing checked for a stated time counts as unreachable.
That is 20 s, or two tries in a row at which it is down or out of reach. [A busy peer](bugs/048-history-asks-a-sample.md#under-overload) gets the 20 s. It is not for good, since a call can last for hours. The rest doubles each time, so a liar's share of a long call shrinks.

A peer that is catching up counts as unreachable at once. It serves nobody, so its blocks are a gap, as they were a moment before when it was down.

## What shows a skip

| Option for the end of the search under a missing parent | Verdict |
| --- | --- |
| Any 32 blocks | One leader can sign them. |
| 32 slots in a row, as in the stream | A chain that skips every tenth slot has none, so each call would read on to the tip. |
| 32 blocks of two leaders | Two small leaders could hide any range. |
| 32 blocks whose leaders have over a third of the slots that they span, or one that has over half | Chosen. |
