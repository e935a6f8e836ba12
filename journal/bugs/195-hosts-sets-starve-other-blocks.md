# 195: the host's unfinished sets cost other leaders' blocks

Status: fixed

Found by a model testing the fix of bug 241, which caused it. The host submitted eight 40 MB slots with each set one fragment short. Of eight honest blocks whose packets came 20 ms apart, none arrived.

**Cause.** The host was refused only once memory was short, so its sets took 7/8 of the pool. They are no longer dropped, so memory stayed short.

**Fix.** The host opens no set once its sets of other slots hold half of the pool, whether or not memory is short.

**What failed.** Counting the slot at hand too refused honest blocks at a small limit, with memory free. Simulator seeds 1016 and 4948 lost a block that way.

**Test.** `a_host_that_finishes_none_of_its_slots_leaves_others_room` fails without the fix. The finder's script passes.
