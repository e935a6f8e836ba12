# 12007: a halt of 65,535 slots ends a chain

Status: open

Found by two models, testing a chain of one's own and nodes in the field.

**Trigger.** No block is made for 65,535 slots, which is 7.3 hours at 400 ms, and 102 s with 32 seats at 50 ms.

**How it showed.** `submit --next` exited with 0, and its block had a parent id of zeros, so it began a second chain. The example validators lost every slot, and `status` said `ok idle chain`.

**Cause.** A fragment names its parent by an offset of 16 bits, and the tip follows the clock through a halt. The search for a parent stopped at that distance, and "none" was taken for a chain's first block.

**What is fixed.** No tool begins a second chain. `MayLead` and Produce's default parent refuse, `submit` exits with 1, and `status` fails with `halted`. Raising `genesis-unix-ms` on every node by a little less than the length of the halt lets the chain go on from its last block. `after_a_long_halt_no_second_chain_begins_and_the_fix_that_status_gives_works` tests that on one node.

**What is open.** The chain does not go on by itself, as `halt_ends_chain.py` shows. The contract lets an offset of 65,535 stand for an earlier slot, with the parent's id saying which. That was not tried. The node's search for ancestors, History and all three clients name a parent by slot and id, and each would have to find one by its id alone.
