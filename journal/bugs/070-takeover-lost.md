# 70: a confirmed takeover is lost in a kill, in an early restart, or on a full btrfs disk

Status: fixed

Found by models testing the operator's tools and trying faults from public reports. The full disk was a known limit.

## How it showed

- A kill just after `SetIdentity` had answered: in 27 of 273 tries the node came back as a spare, and once nobody was the member.
- A restart before any peer had heard of the takeover: the node gave way to the old primary, though its folder had the later takeover.
- A full btrfs disk after a snapshot, or with a file of 0.4.0: the command exited 0, and a restart forgot it.

## Cause

The call only woke a background writer. And a node that was joining said takeover 0 in its greetings, and stepped down for any rival without comparing.

## Fix

The switch still happens at once. The answer waits until the file is durable, and after 3 s it is `not_stored`: in force, but a restart may undo it. No write is sure on a full disk, so that is
the most that a node can say. Each start makes the file anew, which ends the case of 0.4.0's file. A snapshot after the start still gives `not_stored` on a full disk.

A node claims its stored takeover from its first greeting. The reason for hiding it was that a node which had been dead for a week would displace its replacement.
That is now met by inheritance: see [the rank](../the-rank-of-a-node.md).

The wait polls, and takes no thread of the pool. With `owners = 1` the pool has one thread, which the write needs.

A start that can't read the file leaves it alone. The first draft would have replaced it with a blank one.

## Tests

Each was seen to fail without the fix:

- `a_takeover_is_in_the_file_when_it_is_confirmed`
- `a_takeover_has_its_room_in_advance_and_is_stored_once_it_can_be`, which used to expect Ok while the file could not be written, and now expects the refusal
- `a_takeover_that_no_peer_has_heard_of_outlasts_a_restart`

On real processes, `takeover_answered_before_stored`, `takeover_undone_by_restart` and `full_btrfs_forgets_takeover` (both cases) passed three times in a row.

## Cost

`set-identity` answers after one more write and two syncs. Peers follow as early as before. A start writes 4 kB in the background.
