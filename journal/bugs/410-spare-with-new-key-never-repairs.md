# 410: a spare that takes the new key never repairs

Status: fixed

**Found by** a model testing the latest fixes, on real processes of ae3b22f. A regression from the fix of [312](312-rotation-strands-demoted-primary.md), in no release.

**Trigger.** The only member's next key is listed at its spare's address. The spare takes that key at the slot, and the old node runs on and still gets the leaders' packets.

**How it shows.** The new member is ready, and gives `gap` for 15 of 40 blocks that the old node holds. 4 of 4 runs.

## Cause

`State::replace` noted the followed primary's address as one of the new key's. The two lines then shared an address, so the node took the old member for itself and had no peer.

## Fix

A spare that takes the next key keeps the old key's node as a peer. It admits that key as a spare, and notes the address only once that node follows it.

Only leaving the address out was considered. The old node could then not follow the new member, which is 312 again.

## Tests

`a_spare_that_takes_the_new_key_has_the_old_member_for_a_peer_until_that_follows_it` failed before the fix. The tester's script passes on real processes.

## Cost

If the old node is down, the new member has a listed peer that does not answer until the old line is removed, as before 312's fix.
If the new member restarts before the old node has followed it, the old key must be named in `spares`.
