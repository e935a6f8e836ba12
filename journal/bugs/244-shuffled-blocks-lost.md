# 244: blocks whose packets come in random order are lost on slow cores

Status: fixed

Found by a model testing a lone node under load. It is what is left of bug 81.

**Trigger.** Honest 16:16 or 32:32 sets at about 230,000 packets a second, each block's packets in random order within its slot, on a machine whose cores or memory are shared.

**How it showed.** 10 to 13 blocks of 16 were lost, with `overload`, while a third of the CPU was idle. Version 0.5.0 lost more.

**First guess at the cause.** The owner's one lock. Each packet is its batch's only one of its set, so its proof is checked and it is copied under the lock, against fragments that have left the cache.
Once the workers fall behind for longer than the memory lasts, the packets that they turn away are spread over all of a block's sets.

**What was mended.** A set's key, signature and news are now known without reading a fragment, and recovered sets are freed after the lock. Runs in turn:

| Machine | Measure | Before | After |
| --- | --- | --- | --- |
| Idle, four cores; 16:16, 32:32 and 8:8. No block was lost | user time, % | 44, 25, 38 | 25, 19, 34 |
| Busy, three cores that the sender shares; 16:16 | blocks lost of 12 | 2, 3, 8 | 0, 0, 4 |

**What gained nothing.** A pass over each batch that starts to load its sets and their fragments, before the owner looks at each. On an idle machine, in three runs each of 16:16 with and without duplicates and of 32:32,
p99 was 70 to 188 ms without it and 61 to 362 ms with it, on the same CPU time. No block was lost in any, but every run missed the 50 ms. That was before the mending above.

**A second mending.** We timed each place that holds the lock, on a machine whose other cores were all busy. In the 4.8 s of the script it was held for 2.6 to 4.6 s. The largest part was checking proofs and copying fragments.

- Up to four packets of a set in one batch now have their whole proofs hashed, and are copied, before the lock is taken. Under it, the root and the signature are compared with the set's.
- A set keeps the headers of its two witnesses, so looking for a contradiction reads no held fragment.
- Each loop over a batch first starts to load its sets. Judged by the time under the lock, and not by the p99, that does gain.

| Build | Lock held, s | Blocks of 12 | The same beside four busy programs |
| --- | --- | --- | --- |
| Before | 4.4, 2.6, 4.6, 4.0 | 11, 12, 9, 12 | 4, 6 |
| Proofs and copies outside the lock | 2.4, 2.1, 2.9, 1.9 | 12 each time | 10, 12, 6, 11 |
| And loading the sets ahead | 1.8, 1.6 | 12 each time | 11, 10 |

| Also tried, and not kept | Lock held, s | Why not |
| --- | --- | --- |
| Loading the fragments that duplicates are compared with | 1.8, 1.7 | No gain |
| And reporting slow sets four times less often while workers are late | 1.5, 1.3 | It delays what repair knows, and beside busy programs gave 7 and 9 blocks |
| And spinning a fifth as long for the lock | 1.8, 1.7 | No gain: 12 and 7 blocks |
| Sharing the set with the worker, as the shortcut does | not built | In random order, two batches often meet at one set, and each meeting would copy all its fragments |

**Cost.** Such packets have five or six nodes hashed where one or two would do. An incomplete set is about 110 bytes larger.

**What that left.** Beside four busy programs the node got two cores, and needed about as much for this input. The same packets in order take 1.3, and lose no block.
Workers that had lost their cores held the lock for a further 1.4 s. What remains under it is spread over look-ups, timers and claims, none above a third.

The second cause turned out small. Packets are turned away from one slot at a time. A block has 90,000 packets, and 95,000, 116,000, 331,000 and 441,000 turned away cost 1, 2, 6 and 6 blocks.

**A third try.** The packets that are put aside were kept by runs of 512 indices, so that a backlog completes 32 sets at a time and finds them in the cache.
In four runs in turn beside four busy programs, the node got 5, 5, 12 and 12 blocks without that, and 4, 12, 7 and 12 with it. The machine's other cores were all busy.
That shows no gain, and a liar could leave a bunch nearly empty in each run. The commit is "Try keeping the packets that are put aside by runs of indices", and the next one takes it out.

**The real cause.** The lock only started it. A slot's first packets open a set each, so it looked dear and was put aside. Late workers then took 19,000 of those packets a second, even once their sets were open, and the next slot's sets waited behind them.

**Fix.** Only packets whose sets are not open count against that pace. Whole bunches are copied outside the lock, and all proofs are checked outside it.
Beside eight busy programs the node now gets 12, 12 and 12 blocks, and 0.6.0 got 1, 5 and 6. [small-incomplete-sets.md](../small-incomplete-sets.md) has the figures, and [bug 540](540-dear-honest-sets-past-the-cpu.md) what is left.

**Tests.** `workers_that_stay_behind_lose_no_block_whose_packets_come_in_random_order` fails without the fix. On real processes it is `shuffled_blocks_lost.py spin=4`. With `spin=8` it shows the bug far more often.
