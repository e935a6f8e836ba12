# A follower's list must cost no block

## The problem

A follower lists what it has above its root, in at most 32,768 entries. That is 3.6 hours of one seat, but 102 s of 16 seats at 50 ms. New blocks went ahead of old ones without limit, so any catch-up that took longer filled the list. Clients then ended, and `keelway follow` cut its list above blocks that it had never had. These are bugs 12104, 12105 and 11039.

## The design

| Rule | Where |
| --- | --- |
| From half a list on, old blocks go first while there are any | the node's `Pace` |
| A request may be as long as a full list of the longest entries | the API's admission |
| The node's refusal of a list is final only if the client's own is too long | each client |
| At seven eighths, the command lets the lowest quarter go, and asks History about its slots without a block | `RootlessFollower` |

At most half of the list lies above the backlog, so the lowest quarter of a nearly full one lies below it. The command does not rely on that: whatever it passes without a block is a hole. So it also gets its blocks from an older node, and across an outage that the log is still filling.

| Option, not built | Why not |
| --- | --- |
| Each batch names the lowest slot that the node has yet to give | It needs a new field, and says nothing of late blocks, so holes would be needed anyway |
| A second `Follow` call, bounded above, for each stretch that is passed | It needs a new field, and ancestors come newest first, so a long hole would fill that list too |
| Count only the entries above the backlog | A new call's backlog begins at its lowest slot, so that is all of them |
| Hold new blocks back while any ancestor is wanted | A liar's invented parent would stall a follower without an error |

A new call sends the whole list, and the node looks through it. So a client now calls again only once it can drop a quarter as many entries as it has.

## Runs

One node had 16 seats at 50 ms and tiny blocks, on a machine with three to four times as much work as cores. Readers were held to 1.1, 1.5 and 3 times the chain's rate, and the fastest reached only about 2.2. A client's root trailed its highest block by 512 slots.

| Start | Build | Outcome |
| --- | --- | --- |
| 327,680 blocks behind | the rules above | No reader was ended. The command at 3 finished with every block once. At 1.1 and 1.5 it ran out of time, with no hole. Eight of nine clients' roots passed some blocks where the old ones met the new: see [bug 12503](bugs/12503-blocks-never-catches-up.md) |
| 327,680 | `Blocks` asks for oldest first | Two of the three fastest clients' roots still did. The run was stopped |
| 98,304 | the node keeps to that request | All nine clients got every block once, in order |

The command read only 130 to 500 blocks a second there. The likely cause is that the node looks through its whole list after each cut, which was not measured.

## Left open

If the log lacks a long stretch above a validator's root, and peers fill it more slowly than new blocks fill the list, the root does not move and the call ends.
