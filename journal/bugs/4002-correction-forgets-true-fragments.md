# 4002: a correction forgets the true leader's first fragments

Status: fixed

It came with the first fix of [bug 4001](4001-a-worker-keeps-old-leaders.md) (4d7bc51b). A model that tested that fix found it, and no release had it.

**How it showed.** Beside forgeries, fragments that came just after `SetEpoch` had answered counted as accepted, but 19 of 1,080 blocks never came.

**Cause.** A worker whose batch had begun before the change had the owner forget the changed slots once more, with the sets that other workers had opened since.

**Fix.** Nothing is forgotten afterwards. Such a worker opens no set under a leader that the slot no longer has.

**A wrong guess.** We first asked the owner only if the worker had seen the change under its shard's lock. The test found the order in which the change comes between that lock and the owner's.

**Tests.** `a_batch_that_a_correction_overtakes_leaves_only_the_new_leaders_set_open`, and `correction_forgets_true_fragments.py`.

**Cost.** One atomic read for each checked signature.
