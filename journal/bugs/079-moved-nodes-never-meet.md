# 79: moved nodes never meet

Status: fixed

Found by a model testing the operator's tools.

## How it showed

- A primary moved, and later went back to its listed address while its peers restarted. Its spare went on calling the other address.
- Each member of a small cluster moved in turn. The last was cut off for good, though it had known all addresses when it stopped.

## Cause

A node knew one address for each member, and only in memory.

## Fix

When a member does not answer, or answers as a spare, a node also tries its listed address and the last one that it had followed. The file `addresses` keeps those.
They are only places to ask, and the key must be proved there. Starting from them in place of the list would have made a stale file hide a member that had gone home.

The last member to move still needs its folder, or one edited line: with an empty folder it knows no address at which anyone is.

## Tests

`a_spare_finds_a_primary_that_is_back_at_its_listed_address` and `the_last_member_to_move_finds_the_others_where_they_were`. The first was seen to fail with the further addresses left out, and the second on the old code.
The first form of the first passed on the old code, because the test's other members also named the spare, and so answered it.

On real processes, `spare_loses_returned_primary` and `moved_members_never_meet` passed three times in a row.

## Cost

One more file, written at most five times a second while members move. Earlier releases ignore it.
