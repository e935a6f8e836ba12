# 405: the host's unfinished slots shut out its sound block

Status: fixed

Found by a model testing the fix of bugs [302](302-hosts-slots-starve-others-at-256-mib.md) and [303](303-hosts-whole-small-sets-refused.md), which caused it. No release had it.

**How it showed.** At 256 MiB, the host left three 40 MB slots and 40 small ones unfinished. All 10 calls of its next block, whole sets in order, got `partly_taken`. At the default limit it took six and 75.

**Cause.** The room from 3/4 to 5/6 of the pool was for sets that come whole. But a slot counted as unfinished only after its batches had left over eight sets so. Each further slot kept up to 16 sets of that room.
The test that would have shown it had lost its check of the sound block in the same commit.

**Fix.** A worker looks at what a batch of the host's brings before it takes it. The host may open a set while its sets hold no more than this:

| The set | Part of the pool |
| --- | --- |
| The batch brings k of its positions | 11/12 |
| Its slot has up to 2 unfinished sets, with those of the batch | 5/6 |
| Its slot has up to 8 | 19/24 |
| Any other | 3/4 |

A set of the first kind is recovered at once, so it takes no lasting room from others. The node now also cuts a call into batches between sets.

| Option | Why not |
| --- | --- |
| A wider band | More slots fill it, and others lose the room. |
| Drop what a batch has left unfinished | Another call may have been told Ok for those sets, which is bug 241. |
| No cap for recoverable sets | They wait for a worker, and past the limit the host's sets are dropped. |

**Cost.** The host's fragments are parsed once more, and each of its batches takes the owner's lock once more. Past 3/4, a batch that interleaves more than eight sets and finishes none opens none of them.
Unfinished sets of data alone look whole, so they can still fill the pool to 5/6. The host is then refused sets without parity, and sets that its calls cut in two. Under a quarter of `memory-limit` is free by then.

**Test.** `a_host_that_finishes_none_of_its_slots_leaves_others_room` checks the host's sound block again. It fails without the fix, as does `many_unfinished_slots_leave_room_for_sets_that_calls_cut_or_that_have_no_parity`.
The scripts of this bug, 302 and 303 pass.
