# 271: at the least memory, liars crowd out honest small sets that are late

Status: fixed

Found by a model testing the fix of [bug 270](270-young-sets-look-unpaid.md).

**Trigger.** As there, but the honest blocks have 1,000 sets of 4:4, which each wait 100 ms with three fragments.

**How it showed.** 3 blocks of 4 were lost, with `overload` and `drop`, before that fix and after it. None was lost at the default limit.

**Cause.** A set with three fragments holds 3.3 kB for each. While memory is short, slots with such sets open no more, or a liar's would push out every young set. For its first 100 ms, the honest slot looks the same as that liar's.
So the node must keep all of both. At 300,000 packets a second, 100 ms are 37 MB as packets, and 98 MB as such sets. This node's pool is about 60 MB.

In a model of the pool, one of 45 MB also drops honest 32:32 sets, beside 10 floods of 36. That was not shown on a real node.

**Tried.** Bug 270 lists two rules that hold liars back sooner. They were not run on this input, since neither can tell these sets from a liar's.

**Tried: lean sets.** Most of a small set's 5 kB is the sequencer's copy of its witnesses. So while young sets filled a quarter of the pool, small ones were announced only once they were 150 ms old, and were charged 1 kB.
The commit is "Try lean sets, which the sequencer hears of only once they are old", and the next one takes it out.

| Honest sets | Liars' sets | Blocks lost of 4, before | With lean sets |
| --- | --- | --- | --- |
| 4:4 | 8:8 | 4, 3, 4 | 1, 0, 2 |
| 4:4 | 4:4 | 1 | 0 |
| 3:3 | 18:18 | 3 | 0 |
| 32:32 | 2:2 with one fragment, at 100,000 a second | 0, 0, 0 | 2, 4, 4 |

The last row is worse than the bug. Probably the liars' lean sets counted as paid for, so they were no longer held back, and pushed out the usual honest sets. A slot that closed also gave no `drop` for its lean sets.

**Fix.** The sequencer's witnesses share the set's fragments, so a set of three takes 1.6 kB for each, and the node can keep all of both. That alone made the last row worse, as lean sets had: liars then open sets faster than the log takes their drops.
So drops wait for the log, and slots that outrun it open no more. The node's one worker is also short of time here, so the slots with the fewest packets no longer give way.
No row of the table loses a block now, in three runs each. [small-incomplete-sets.md](../small-incomplete-sets.md) has the figures and four more failed tries, and [bug 540](540-dear-honest-sets-past-the-cpu.md) what is left.

**Tests.** These fail without the fix: `sets_of_any_size_wait_100_ms_for_their_last_fragment_beside_liars_at_the_least_memory`, `old_tiny_sets_are_dropped_no_faster_than_the_log_takes_them_and_leave_a_block_its_room`
and `a_slot_with_small_sets_does_not_give_way_to_slots_that_open_far_more`. On real processes it is `late_sets_at_least_memory.py own_k=4 sets=1000`.
