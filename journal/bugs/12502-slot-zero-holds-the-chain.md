# 12502: `Blocks` gives nothing if slot 0 names a parent id

Status: fixed

Found by a model testing the clients.

**How it showed.** Python's and TypeScript's `Blocks` gave no block, error or `missing` when slot 0 had a chained root other than zeros.

**Cause.** Slot 0 names itself as its parent's slot, and only the Rust client knew that this is no parent.

**Fix.** In all three clients, as in the node, a parent that is not below its block is no parent.

**Test.** `takes_slot_zero_for_a_first_block_whatever_parent_it_names`, for each client.
