# 2309: `status`, `slot` and `replay` don't know that a block is torn

Status: fixed

Found by a model testing the operator's tools.

**How it showed.** A power cut tore a lone node's block, and the chain went on from it. `status` exited 0, `slot` said "completed", and each `replay` into the folder failed.

**Cause.** Each took a logged `block` event for the block.

**Fix.** The monitor counts a block only once it is whole, so a torn one is a missing ancestor. `slot` calls it `abandoned` as `lost`, and lists the torn indices. `replay` goes on without it, and writes its file once the capture has brought the set.

**Tests.** `a_torn_block_that_the_chain_descends_from_is_a_missing_ancestor_until_it_is_whole`, `a_block_with_a_torn_set_is_lost_until_a_replay_brings_that_set`, and `tools_miss_torn_block.py`.

**What failed.** The first fix changed only the blocks that a run logs. `status` still passed, since a start recalls earlier runs' blocks from the archive.
