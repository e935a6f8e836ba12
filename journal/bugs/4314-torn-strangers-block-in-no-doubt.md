# 4314: the true block's `late` lacks `maybe_had` if the stranger's block was torn

Status: fixed

Found by a model following a lead that the fix of [3606](3606-needless-maybe-had.md) brings back [214](214-fill-swallows-true-late.md).

**How it shows.** Under a wrong schedule, a power cut tears a set of a stranger's block, and a client that may be a fill gets `lost`. After the correction it gets a plain `late`. A fill drops that if it has given the slot. That last step was not shown: History must have given the stranger's block while the set stayed torn.

**Cause.** `wants_another_block` allows for no fill if the slot has a torn version, or if the cursor has it as refused. A torn slot counts as refused, so the script fails before 928a7dbb too. By the code, that commit widens the bug to cursors that never met the torn set.

**Fix.** The log keeps the signature of a torn set, and its record has the root. So the node checks who signed the torn sets. If another key did, or that can't be read, the `late` allows for a fill. If the leader did, it does not, as bug 3606 asks.

**Wrong guess.** We had thought that only a set that is not torn could tell, which fails for a block of one set.

**Not covered.** By the code, a cursor still has the slot as refused if the torn set came back and its consumer left before hearing of that. We have not shown it.

**Cost.** A read and a signature check for each torn set of a slot with several versions.

**Test.** `torn_strangers_block_in_no_doubt.py`, which failed before. Bug 3606's script still passes.
