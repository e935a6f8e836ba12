# Unready when unsure

## The problem

Two bugs each came with a proof that two runs look alike, and that the promises ask for opposite answers in them.

| Bug | One run | The other | 0.7.0 said |
| --- | --- | --- | --- |
| [6008](bugs/6008-two-starters-behind-a-long-cut.md) | Two starters are cut off from the holders. | The other machines are off. | ready after 14 s, with 0 of 12 blocks |
| [3206](bugs/3206-big-member-never-behind.md) | A large member's tip is stuck. | The chain has halted, and its peers lie. | ready, with 24 of 90 blocks |

A false "ready" makes a validator act on a stale chain. A false "unready" costs an operator one flag. So the node now takes the second risk, and names the flag.

## Starters

The node stays unready while it has matched only starters, and over a third of the members are silent.

| Choice | Why |
| --- | --- |
| Three starters are no longer enough by themselves | Four of seven behind a cut had the same bug, with no wait at all. So a node calls further peers until two thirds are heard from, or one is no starter. |
| A [closed port](#closed-ports) is not silence | No node runs there, so it holds nothing that could be had. A new cluster can still start bit by bit. |
| 96 answers stand for a larger cluster | Otherwise each of 2,500 starters would call 1,667 others. Near a third, the sample can err either way. |
| A starter that becomes ready is called anew | It was matched while it held nothing. This also lets one override start the rest. |
| Just a third still gets 14 s | Two of three must start. Without the wait, a holder that missed one poll would bring back [4315](bugs/4315-ready-on-a-starters-word.md). |
| The overrides are flags only | In a config file they would outlast the start that they were meant for. |

A starter that went away also used to open the API after 30 s, as if it had been a holder that was given up on. It no longer does.

### Closed ports

The contract keeps a starter unready while over a third of the members are "silent", and does not define the word. It comes from 0.7.0's manual, which set it against "a peer that refuses connections is down, and is not awaited".

| Option | Result |
| --- | --- |
| Any error but a timeout or a missing route means "down" | [Bug 9780](bugs/9780-a-rejecting-firewall-hides-a-cut.md): behind `nft reject`, ready with 0 of 12 blocks. |
| Only a TCP reset means "down" | Chosen. Ready with 12 of 12, after the cut. A member that is down would count as holding nothing even if it started now. |
| Nothing means "down" | Not built. It would also cover a firewall that forges resets. But no cluster could start bit by bit without a flag, and scripts such as `history_long_fork.py`, which starts 2 of 16 members first, would wait for ever. |

## A tip that stands still

To leave the node's own stake out of the total at all times would let liars with 10% unready a large member. So that counts only once the node's tip has stood still for 4 s and a slot.

The 96 witnesses used to be drawn from all stake, so a member with 99% drew about one. They are now drawn from the others, and the old threshold is scaled by the others' share.
