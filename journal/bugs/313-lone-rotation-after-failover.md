# 313: lone rotation after failover

Status: fixed

**Found by** a model testing upgrades and the operator's tools, on real processes of 38d7eb0.

**Trigger.** The only member of a list rotates its key after a failover.

**How it shows.** Its spare gets no blocks, and both can stay unready.

## The tester's record

Both lines at the listed address (the manual's example): after step 4 the spare looks for NEW only there, and gets no block for good. NEW at the member's present address (`lines=split`):
the member takes its own retired key for a peer, and member and spare are both unready for good. Only rewriting both lines works (`lines=present`). 3 of 3 runs (two in identity_chaos members=1); control passes.
- Cause: state.rs `replace` does not carry the member's location over to the new `primary`; `peers()` counts a line as another node if its listed address differs.

## Fix

By the rule of [312](312-rotation-strands-demoted-primary.md). A spare looks for its member at the addresses of its other keys too, and a change of key carries the last address over.
A list is one of a single member if all its lines are that member's keys. A node that does not know its own address, as on a new folder, calls the other lines' addresses to see whether it answers there itself.

Taking any lines without a common slot for one member was considered. A node that joins as the only other member leaves would then fetch nothing from that one.

## Tests

`a_spare_that_restarts_with_the_new_primary_looks_where_the_old_key_was` and `the_only_member_takes_neither_of_its_keys_for_a_peer` failed before the fix.
The script `lone_rotation_after_failover` passes on real processes with `lines=listed`, `split` and `present`.

The test of [151](151-who-is-the-only-member.md), `a_member_that_moves_to_this_nodes_listed_address_is_still_a_peer`, gave its two members no common slot, which is this bug's list.
They now have stakes at the same time, as in 151 itself. `a_member_that_leaves_as_this_one_joins_is_a_peer` keeps the case without a common slot.

## Cost

A member that leaves as this one joins, and moves to this one's listed address, can't be told from this node's old key. It is then no peer.
