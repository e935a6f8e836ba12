# 4314: the true block's `late` lacks `maybe_had` if the stranger's block was torn

Status: open

Found by a model following a lead that the fix of [3606](3606-needless-maybe-had.md) brings back [214](214-fill-swallows-true-late.md).

**How it shows.** Under a wrong schedule, a power cut tears a set of a stranger's block, and a client that may be a fill gets `lost`. After the correction it gets a plain `late`. A fill drops that if it has given the slot. That last step was not shown: History must have given the stranger's block while the set stayed torn.

**Cause.** `wants_another_block` allows for no fill if the slot has a torn version, or if the cursor has it as refused. A torn slot counts as refused, so the script fails before 928a7dbb too. By the code, that commit widens the bug to cursors that never met the torn set.

**Why it is open.** No fix was built. `NewLeader` marks both a corrected leader and the same leader's replacement. Checking the old version's lowest set would tell them apart, unless that is the torn one. To doubt them all brings back 3606.

**Test.** `torn_strangers_block_in_no_doubt.py`. Its control, which is 214's case without a tear, passes.
