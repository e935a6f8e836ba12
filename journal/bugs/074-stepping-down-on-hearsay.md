# 74: a member steps down on hearsay, for good

Status: fixed

Found by a model testing the relay and moves.

## How it showed

- A node was moved by the manual's steps, after its key had once had a `set-identity`, and its port was opened 2 s late. It became the spare of nobody.
- In a list of two, one liar made the other member a spare. With four members and one down, it kept a restarted member `joining`.

## Cause

Peers' word of a later takeover was enough to step down, though nothing answered there, and a spare never looks again. A vote against counted as much as a vote for.

## Fix

No word of a peer makes a spare. Only a running node of higher [rank](../the-rank-of-a-node.md) does, by its own signature. A joining node wins a tied vote.
A liar that is a node's only peer can still keep it `joining` while it lies, and the node does its duty meanwhile.

## Tests

`a_liar_neither_demotes_a_member_nor_keeps_it_joining` and `a_moved_node_whose_port_opens_late_becomes_the_member`. The first was seen to fail on the old code, and the second with stepping down on hearsay put back.
The first form of the second passed on the old code, because the takeover was stopped before peers had heard of it. It now waits until they have followed.

On real processes, `moved_member_stays_spare` and `liar_demotes_member` (both cases) passed three times in a row.

## Cost

With a tied vote, a second node that reaches neither the member nor a peer that does can say `member` until it gets a proof. It then has the lowest rank of any member.
