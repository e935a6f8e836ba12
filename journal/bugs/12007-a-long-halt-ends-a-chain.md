# 12007: a halt of 65,535 slots ends a chain

Status: fixed

Found by two models, testing a chain of one's own and nodes in the field.

**Trigger.** No block is made for 65,535 slots, which is 7.3 hours at 400 ms, and 102 s with 32 seats at 50 ms.

**How it showed.** `submit --next` exited with 0, and its block had a parent id of zeros, so it began a second chain. The example validators lost every slot, and `status` said `ok idle chain`.

**Cause.** A fragment names its parent by an offset of 16 bits, and the tip follows the clock through a halt. The search for a parent stopped at that distance, and "none" was taken for a chain's first block.

**Fix.** First every tool refused to begin a second chain. Now the chain goes on: the first block after the halt states the greatest offset, and its parent's id says which block it means. [The design](../parents-across-a-halt.md) has the rules and what they cost. Under Solana's rules the tools still refuse.

**Tests.** `halt_ends_chain.py` and `halt_strands_wiped_member.py`, which both fail without the fix. `a_chain_goes_on_after_halts_of_hours_and_of_months` and `links_blocks_across_a_long_halt` cover the three clients, and `crates/transfer/tests/history/halts.rs` covers History.
