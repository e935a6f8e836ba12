# 73: a node takes the identity with no `set-identity`

Status: fixed

Found by a model testing the operator's tools. The old primary was a known limit.

## How it showed

- A second node with the member's key reached every peer but not the member. It stayed `joining`, became the member during that one's next restart, and kept the place.
- An old primary started while the node that had taken over was restarting. It was the member from then on.

## Cause

The second node gave way only to a rival that it reached itself, or to peers' word of a later takeover, and this member had never taken over.
The restarted node hid its takeover while it was joining, so any running member beat it.

## Fix

A peer that checks a claim now has the member sign its [rank](../the-rank-of-a-node.md) together with the claimant's nonce, and hands that on. So one honest peer that reaches both makes the second node a spare.

A node claims its stored takeover at once, so the later takeover wins as soon as it is back. While it is away the old primary **stands in**: it says `member`, and `status` warns.
It can't tell a restart from a dead machine, and if it waited for a command, a key whose only running node is no spare would have no member.

A member or peers of 0.5.0 make no proofs, so the first case remains among those.

## Tests

Seen to fail without the fix: `a_second_node_out_of_the_members_reach_becomes_its_spare` and `an_old_primary_only_stands_in_while_a_later_takeover_is_down`.
`a_node_on_a_new_folder_replaces_a_dead_takeover_for_good` guards the other side: a replacement is not displaced in turn.

On real processes, `second_node_takes_over` and `old_primary_takes_identity_back` passed three times in a row.

## Cost

One signature for each challenge that a member answers. An old primary that was started to replace a dead takeover loses the place if that machine ever runs again, unless `set-identity` is run on it.
