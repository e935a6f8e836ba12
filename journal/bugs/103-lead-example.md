# 103: the `lead` example signs a block that accuses its own leader, or waits for ever

Status: fixed

**Found by** a model testing the clients, and one following up leads.

**How it showed.** After a node's restart the example signed a block without a parent, and the node logged a proof against the leader. If the node was killed before the commit, the example never ended.

## Cause

It took `status.blocks` for the chain's blocks, but that counts since the node's start. It submitted once, against the manual's own advice.

## Fix

It asks History whether any block could be the parent. It submits the same fragments again every 2 s until the slot has ended, also as `late`, and gives up after a minute.

## Tests

`the_leader_outlasts_its_node_and_knows_that_the_chain_has_begun` failed before the fix.

Scripts that pass on real processes: `lead_example_accuses_itself` and `lead_example_waits_for_ever`.

## Cost

None.
