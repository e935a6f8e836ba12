# 9764: the clients' whole blocks wait for a parent that they have

Status: fixed

Found by a model that read the code. No release had it.

**Trigger.** A block with an Alpenglow header completes before its parent, and its first chained root is not the parent's `id`. That is so after an `UpdateParent`, when the leader lacked its parent's shreds, and when the parent is broken. The Rust, Python and TypeScript clients held it and its descendants until the root passed them.

**Cause.** They linked by `parent_id`, which the node can only guess without the parent. The Python and TypeScript followers also listed only that when they called again.

**Fix.** They link and list by Alpenglow's ids, and give a block with its parent's true `id`.

**Test.** `links_blocks_by_alpenglows_ids` in `clients/tests/cases.py`.
