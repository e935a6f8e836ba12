# 195: the host's unfinished sets cost other leaders' blocks

Status: fixed

Found by a model testing the fix of bug 241, which caused it. The host submitted eight 40 MB slots with each set one fragment short. Of eight honest blocks whose packets came 20 ms apart, none arrived.

**Cause.** The host was refused only once memory was short, so its sets took 7/8 of the pool. They are no longer dropped, so memory stayed short.

**Fix.** Once the host's other slots hold half of the pool, a slot of its own can leave only 512 KiB unfinished, whether or not memory is short. Sets that come whole still get in.

**What failed.** Refusing every new set at half lost an honest block in simulator seeds 1016 and 4948, with memory free. We first blamed the block's own sets, and left those out of the count. The seeds still failed:
it was the host's older, unfinished slots that shut its next block out.

**Test.** `a_host_that_finishes_none_of_its_slots_leaves_others_room` fails without the fix. The finder's script passes.
