# 9765: an observer says that nobody has a block that it seeks by Alpenglow's id

Status: fixed

Found by a model that read the code. No release had it.

**Trigger.** An observer or spare fetches a block by an id that is not its last root, and its upstream's log lacks the block. `Follow` seeks ancestors that way.

**Cause.** The upstream passes on only sets that chain back from the root that was asked for. It took a holder's answer for a denial.

**Fix.** If no peer has such sets, it passes on the first answer that the leader signed, and the observer checks the id.

**Cost.** The first sets take as long as a lookup in vain. If the leader has equivocated, the upstream may pass on another version. The fetch then fails, and counts that upstream as unreachable.

**Test.** `an_observer_gets_a_block_that_its_upstream_lacks_by_either_id`.
