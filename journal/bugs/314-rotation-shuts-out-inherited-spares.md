# 314: rotation shuts out inherited spares

Status: open

**Found by** a model testing upgrades and the operator's tools, on real processes of 38d7eb0. No fix has been tried. The cause is from reading, and its lines are those of that commit.

**Trigger.** A promoted spare rotates its key.

**How it shows.** The spares that it inherited are cut off.

## The tester's record

moving.md: "Until a restart, or a reload that changes `spares`, the node admits all those that its primary did". state.rs `replace` clears `fellow_spares` when the key changes. The spare is cut off. 2 of 2; control passes.
