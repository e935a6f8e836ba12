# 78: with one listed member, an old primary never follows, and a key rotation stops delivery

Status: fixed

Found by models testing the operator's tools, and the relay and moves.

## How it showed

- The only member died, its spare took over, and it was started again. It stayed `joining` and ready, 75 slots behind.
- With the two lines of a rotation, the only member said "cut off", and after a restart delivered nothing.

## Cause

Only a vote set a member's own location, so the new member took the listed address for its own and never called it. The old primary had no peer to repair from, and so counted as ready.
The node's second line counted as a peer that it had to reach.

## Fix

A node calls the listed address until a vote shows that it is its own. With no peer, it says `member` after 3.5 s, in which a running member would have called it. It used to say `joining` for ever.
A demoted primary that has no peers repairs from the member, as any spare does, and is cut off without it.

If all lines of the list have one address, they are one node's keys. In a larger list the second line is still a peer: an address can also be shared by a member that has left it.

## Tests

`the_old_primary_of_a_list_of_one_follows_the_new_member` and `the_only_member_is_ready_while_its_next_key_is_listed_too`, both seen to fail without the fix.
`a_key_is_rotated_at_one_address_without_a_restart` relied on this bug to have a node that can't catch up. Its list now has a member that is down.

The seeded test then found that a spare of a list of one could lose its member for good, when only a demoted primary knew the way. A spare now asks that one too.

On real processes, `lone_primary_never_follows` and `lone_member_rotates_key` passed three times in a row.

## Cost

None measured.
