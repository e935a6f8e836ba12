# 244: blocks whose packets come in random order are lost on slow cores

Status: open

Found by a model testing a lone node under load. It is what is left of bug 81.

**Trigger.** Honest 16:16 or 32:32 sets at about 230,000 packets a second, each block's packets in random order within its slot, on a machine whose cores or memory are shared.

**How it showed.** 10 to 13 blocks of 16 were lost, with `overload`, while a third of the CPU was idle. Version 0.5.0 lost more.

**Cause.** The owner's one lock. Each packet is its batch's only one of its set, so its proof is checked and it is copied under the lock, against fragments that have left the cache.
Once the workers fall behind for longer than the memory lasts, the packets that they turn away are spread over all of a block's sets.

**What was mended.** A set's key, signature and news are now known without reading a fragment, and recovered sets are freed after the lock. Runs in turn:

| Machine | Measure | Before | After |
| --- | --- | --- | --- |
| Idle, four cores; 16:16, 32:32 and 8:8. No block was lost | user time, % | 44, 25, 38 | 25, 19, 34 |
| Busy, three cores that the sender shares; 16:16 | blocks lost of 12 | 2, 3, 8 | 0, 0, 4 |

**What gained nothing.** A pass over each batch that starts to load its sets and their fragments, before the owner looks at each. On an idle machine, in three runs each of 16:16 with and without duplicates and of 32:32,
p99 was 70 to 188 ms without it and 61 to 362 ms with it, on the same CPU time. No block was lost in any, but every run missed the 50 ms. That was before the mending above.

**Proposed fix.** Check proofs and copy fragments outside the lock, as the shortcut does for a set that one batch completes. That is untried.

**Test.** `shuffled_blocks_lost.py`, in testing/known-issues/scripts. CI runs it and expects it to fail, though an idle machine does not show it.
