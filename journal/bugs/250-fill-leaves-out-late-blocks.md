# 250: with 64 late blocks waiting, a fill never gives a further one

Status: fixed

**Found by** a model reading the manual against the promises, as row N3 of [the narrowed promises](../narrowed-promises.md). Another then showed it on real nodes.

**How it showed.** A filling consumer resumed just before 150 `late` events, and its node was paused for 2 s. It got 65 blocks and 85 `late`, and never the ranges of those. Without the pause it got all 150.

**Cause.** Each waiting fetch takes about 70 bytes of every cursor, so only 64 may wait. The fill passed a further `late` on, and since [bug 33](033-fill-gives-late-and-block.md) it then left the slot alone.

**Fix.** Such a slot joins the runs that History is yet to be asked for, which take a few bytes each, and the `late` is not passed on. A call that was already running can't pass over it, since it may have looked before the block was logged.
With 256 such runs waiting, the cursor could forget the slot. It is then treated like any block that can't be had now: the consumer gets the `late`, and the fill goes on asking.

To hold back the stream until there is room would have been simpler, but a search may hold up no live event.

**Tests.** `late_blocks_come_whole_and_once_however_many_wait_and_after_a_resume`, `a_late_block_that_the_cursor_has_no_room_for_is_announced_and_still_comes` and `a_call_that_began_before_a_late_does_not_pass_over_its_block`, all seen to fail with the planted fault.
`a_block_whose_late_is_left_to_the_consumer_is_not_given_too` required the 100th `late` to be passed on, which was this bug. It now requires that of the one with `maybe_had`, and still that each slot comes exactly once. The run on real nodes gives 150 blocks and no `late`.

**Cost.** None in the cursor's format.
