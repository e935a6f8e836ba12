# 372: a false `missing_ancestor` after a gap near a chain's first block

Status: fixed

**Found by** a model testing the operator's tools, on real processes of b532365.

**How it showed.** A gap in a chain's first 32 blocks also named the slots under the first one. `status` then exited 1 and the page fired, though every block had come.

**Cause.** The monitor took the first block's `parent_slot` as a parent, though its parent id of zeros says that it has none.

**Fix.** That of [bug 371](371-status-misses-another-version.md): the ancestry's type has no parent for such a block.

**Test.** `the_slot_under_a_chains_first_block_is_no_ancestor_even_if_it_was_abandoned` fails without the fix. The finder's script passes on real processes.

**Cost.** None.
