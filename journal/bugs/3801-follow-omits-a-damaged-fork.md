# 3801: `Follow` leaves out a damaged block that has no child

Status: fixed

Found by a model that compared the manual with the contract.

**How it showed.** One bit flipped in the first set of a fork's last block. A follower got no event for that slot, even though a peer had the block.

**Cause.** A follower went on past damage, since peers supply any ancestor. It said `lost` only if some of the block had been given.

**Fix.** A damaged block is now sought by its id, like an ancestor. If it has not come within 2 s, and nothing else has named it, the follower gets `abandoned` as `lost`. So it does if damage hides the id.

| Option | Verdict |
| --- | --- |
| End the call with `damaged_log` | One bit in a dead fork would stop a validator. |
| Say `missing` | It states that a block descends from this one, which is false. |
| Say `lost` at once | Written first. It also came for the ancestors that peers supply anyway. |

**Tests.** `a_block_whose_first_set_is_damaged_is_named_and_sought_though_it_has_no_child`, and `follow_omits_damaged_fork.py`. No test has damage that hides the id.

**Cost.** `abandoned` can now name a slot of which no range came. `follow.py` had to allow for that, and so had the simulator's follower, which does so only for `lost` on a node whose disk has rotted.
A block that a peer supplies is checked whole, but the log's copy stays damaged.
