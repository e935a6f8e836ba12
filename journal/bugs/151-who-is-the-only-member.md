# 151: a member of two takes itself for the only one, and the only one does not

Status: fixed

Found by a model testing the fixes of [the rank](../the-rank-of-a-node.md), before any release had them.

## How it showed

- Of two members, A moved, and B then moved to the address that A had left. A repaired nothing, and was still ready 8 s after B had died.
- The only member moved or failed over, and later rotated its key. It said "cut off" until a restart. 0.5.0 did that too.

## Cause

The fix of [78](078-a-list-of-one.md) takes lines with one address for one node's keys. It compared the other lines' present locations with this node's listed address.

## Fix

It compares listed addresses on both sides. A list can't give one address to two keys in the same slot, so such lines are never two members at once.

## Tests

`a_member_that_moves_to_this_nodes_listed_address_is_still_a_peer` and `the_only_members_old_key_is_no_peer_after_a_move`, both seen to fail without the fix.

On real processes, the tester's three cases passed once each.

## Cost

None.
