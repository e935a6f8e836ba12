# 12202: the switch to Alpenglow loses final blocks, and accuses honest leaders

Status: fixed

Found by a model testing the node beside Agave 4.4.0.

**How it showed.** Validators discard the last Tower blocks, and honest leaders make those slots again. The node kept the discarded blocks, reported `equivocation`, and its followers never got the final ones.

**Cause.** Any two roots of a set were a lie, and a slot had room for one version.

**Fix.** [The chain decides](../whole-blocks-from-validators.md#the-switch-to-alpenglow). A conflict that the switch could explain is held back until later blocks show the protocol. The version that most of the newest blocks descend from replaces the logged one. The first fix caused 13301, and left 13302 and 13303.

**Cost.** A Tower conflict that the switch could explain is reported eight slots late, or not at all if the chain halts or the node restarts first. In the 64 slots after the switch, such a conflict is never reported (13390). The new version is logged about 24 slots after it was made. Second versions may take about 15 MB, which `memory-limit` does not count.

**Tests.** `a_feed_alone_gives_the_block_that_the_switch_makes_again_and_accuses_nobody` in `crates/node/tests/cluster/solana.rs`, and `a_slot_that_is_made_again_under_alpenglow_gets_that_block_and_no_conflict` in `crates/keelway/tests/epochs/gossip.rs`. The fix was tried on mock validators only.
