# 5112: a fill gives two blocks of one slot

Status: fixed

Found by a model testing the fix of bug 4613, which bred it.

**How it showed.** A leader was changed and changed back, and each key's block came. The fill gave both as `block`, with no `late` between, which breaks G9.

**Cause.** By the code, the first `late` has `maybe_had`, so the node's cursor keeps the slot as having no block, and the second is plain. The fill had ignored that doubt, and kept no record of it.

**Fix.** A `late` with `maybe_had` for a slot that the fill has given, is fetching or saw diverge raises the cursor's `doubted_below`. Once the slot is no longer wanted, each further `late` is passed on with `maybe_had`. A fix in the node would not have covered earlier releases' nodes.

**Cost.** The same holds for a lower slot that the fill no longer wants.

**Test.** `fill_swallows_true_late.py stall=0`, which failed before.
