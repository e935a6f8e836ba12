# 653: a follower is not told of a lost parent that is named by zeros

Status: fixed

**Found by** reading, as another case of [bug 502](502-zeros-hide-a-lost-parent.md).

**Cause.** `Follow` took an id of zeros for "no parent" in any block, though any leader can sign it.

**Fix.** Such a parent is `missing` if the follower has an older block and none of that slot. It is not searched for, as it has no id.

**Limit.** Only the follower's own blocks count as older, so a parent below all of them is not named.

**Test.** `a_parent_that_is_named_by_zeros_is_missing_only_in_an_empty_slot_in_mid_chain` failed without the fix.
