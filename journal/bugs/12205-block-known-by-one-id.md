# 12205: parts of the node know a block by only one of its ids

Status: fixed

Found by two models testing upgrades and gossip.

| Part | What it did | Fix |
| --- | --- | --- |
| `status` | named a missing ancestor that the log had, if the child came first | It links by Alpenglow's ids wherever both blocks have them. |
| The search for missed slots | took that parent for another version, and gave a needless gap | A block settles a debt by either id. |
| `Produce` | refused a parent's Alpenglow id | It chains to the usual id of the block that has that one. |
| A follower's ancestors | were sought only by Alpenglow id, which peers of 0.7.0 don't know | The child's chained root is tried first, and the block counts if it has the named id. |

**Cost.** A search takes two tries if a child chains to something else than its parent. `Produce` looks at the parent's slot once more.

**What is left.** If a child has an `UpdateParent` or chains to an Alpenglow id, its parent can't be had from peers that all run 0.7.0.

**Tests.** `a_parent_that_comes_after_the_block_whose_marker_names_it_is_not_missing` and `a_parent_may_be_named_by_its_alpenglow_id` in `keelway-node`, and `old_peers_give_no_ancestors.py`.
