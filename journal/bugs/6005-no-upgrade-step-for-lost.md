# 6005: no upgrade step warned that the old follow.py can exit

Status: fixed

Found by a model testing upgrades.

**How it showed.** A childless block had a flipped bit, and no peer had it. The `follow.py` of 6c29d806 exited with `KeyError` on an upgraded node.

**Cause.** Since the fix of [bug 3801](3801-follow-omits-a-damaged-fork.md), `Follow` can say `lost` of a slot of which no range came. The changelog had that only as a cost.

**Fix.** It is an upgrade step now, as is an observer's refusal of `SubmitFragments`. The old example still exits. The event stays, since the block would otherwise be missing in silence.

**Test.** None, since only the changelog changed.
