# 71: two nodes say `member` for good, though each can reach the other

Status: fixed

Found by a model testing the relay and moves.

## How it showed

A machine with two members froze. One's operator started a new node with that key. When the machine came back, both nodes said `member` and ready for as long as the run lasted.

## Cause

After a plain move both nodes have takeover 0, so neither outranked the other. The neighbour never left an address that answered, and its one vote kept the old node a member.

## Fix

All claims to a key now have a total order, the [rank](../the-rank-of-a-node.md). The lower node gives way when it meets the higher, and peers use the same order.
The winner greets everyone again if the loser had any votes.

If one of the two runs 0.5.0, which states no rank, the newer one gives way when more peers follow the other. Otherwise they can still both stay.

## Tests

`two_members_that_each_have_a_peer_settle_on_one` was seen to fail without the fix. The seeded test `once_faults_end_each_key_has_one_member_and_all_look_there` covers the whole kind.

On real processes, `two_members_for_good` passed three times in a row.

## Cost

Greetings have a new last part, under a handshake name that 0.5.0 does not pick. The peer protocol's version is unchanged.
