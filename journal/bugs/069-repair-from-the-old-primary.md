# 69: after a failover, peers and spares go on repairing from the old primary

Status: fixed

Found by a model testing the operator's tools.

## How it showed

A spare took over from a live primary. Twenty seconds later it led a slot while its UDP was lost. With up to five members, no peer ever got that block. A second spare also
stayed "cut off" for good, though its status showed the new member's address.

## Cause

A move changed the directory, but no open connection. The demoted node still proves the key and answers, so no error ended a link, and partners don't rotate in a small cluster.
The demoted node could not get the block either, because repair never asks the node's own key.

## Fix

One rule, in the place where connections are made. `Directory::connect` ties each connection to the node that its name stood for, and reading from it fails as soon as the name stands for another
node, or this node has another key. That covers repair, transfers and a dial that is still under way, with no change to their code.

A node that changes its key or gives way also ends the connections that it serves. A peer of 0.5.0 then dials again, and so reaches the new member too.
A demoted primary visits the member that it follows, as the member visits it.

Hanging up in `Repairer::set_list` was the first idea. It would have missed the transfers' pool, and a new list pardons benched peers, so a member could have pardoned liars by moving.

## Tests

In `crates/node/tests/cluster/links.rs`. Each was seen to fail without the fix:

- `peers_repair_from_the_new_member_though_the_old_primary_still_answers`
- `a_second_spare_repairs_from_the_new_member_though_the_old_primary_still_answers`
- `a_demoted_primary_that_reaches_only_the_member_repairs_from_it`

On real processes, `peers_keep_asking_old_primary` (both cases) and `spare_keeps_asking_old_primary` passed three times in a row.

## Cost

Each read on a peer connection also polls one channel. A move counts as one failure of that partner, which is dialled again after 0.25 s.
