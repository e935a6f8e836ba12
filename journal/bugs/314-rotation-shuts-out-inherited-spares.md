# 314: rotation shuts out inherited spares

Status: fixed

**Found by** a model testing upgrades and the operator's tools, on real processes of 38d7eb0.

**Trigger.** A promoted spare rotates its key.

**How it shows.** The spares that it inherited are cut off.

## The tester's record

moving.md: "Until a restart, or a reload that changes `spares`, the node admits all those that its primary did". state.rs `replace` clears `fellow_spares` when the key changes. The spare is cut off. 2 of 2; control passes.

## Fix

A member that takes another key keeps the spares that it inherited. So does a spare whose primary's key is rotated. See [312](312-rotation-strands-demoted-primary.md).

## Tests

`inherited_spares_follow_a_member_through_a_rotation` failed before the fix. The script `misc_ops` with `case=inherit` passes on real processes.

## Cost

None.
