# 2305: a torn set outside a block keeps that block from followers

Status: fixed

Found by a model testing torn sets, and by the simulator's seed 709607.

**How it showed.** A leader sent a set past its block's end, and a power cut tore only that set. A new follower got the conflict, and never the block.

**Cause.** `Follow` asked whether any set of the slot was torn.

**Fix.** It asks whether the block is whole without that set. It is the same as [bug 990](990-torn-stray-set-hides-a-block.md).

**Tests.** `a_torn_set_that_a_liar_added_after_its_block_does_not_hide_that_block`, and `torn_extra_set_hides_block.py`.
