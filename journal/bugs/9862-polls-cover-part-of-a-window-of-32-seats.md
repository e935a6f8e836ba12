# 9862: polls cover only part of a window of over 24,576 slots

Status: fixed

Found by a model that read the code.

**Trigger.** The window has over 24,576 slots. By default, that is over 18 seats at 50 ms.

**How it shows.** A starting node is ready once it has the newest 24,576 slots, which at 32 seats reach back 32 s in place of 60. It gets the older ones afterwards, as it does after a long outage.

**Cause.** A poll is one request, and its answer must fit in 1.5 MiB.

**Fix.** A poll covers up to 45,056 slots, and its answer names the lowest 24,576 that differ. After a full answer, the peer also owes what its next answers name.

**Test.** `a_node_is_not_ready_without_a_window_that_takes_two_answers`.
