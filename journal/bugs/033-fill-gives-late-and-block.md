# 33: a fill gives as ranges the blocks that it has left to the consumer as `late`

Status: fixed

**Found by** a model following leads from the code.

**How it showed.** 100 `late` events came at once while the node paused. The fill passed 36 on, which tells the consumer to fetch them, and then gave the same 36 as ranges and a `block`.

**Cause.** A slot whose `late` was passed on stayed among the wanted ones, so History brought it too.

**Fix.** Passing a `late` on ends the fill's interest in the slot. That holds for one with `maybe_had` too, which had the same mistake. A `late` for a block that the fill is already fetching is never passed on.
A `late` that is passed on because its block can't be had stays wanted, since the fill promises to go on asking, and the manual says so.

**Test.** `a_block_whose_late_is_left_to_the_consumer_is_not_given_too`, seen to fail with the fix taken out.

**Script.** fill_gives_late_and_block passes.

**Cost.** None.
