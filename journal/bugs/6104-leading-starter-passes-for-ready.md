# 6104: a starter that has led a slot passes for a ready peer

Status: fixed

Found by a model testing earlier fixes. The fix of bug 4315 missed it.

**How it showed.** Two starters reached only each other, and one host submitted a block. The other node was ready within 3 s, with 1 of 13 blocks.

**Cause.** A starter offers the blocks that it has led, and any offer passed for the answer of a ready peer.

**Fix.** Silent peers are awaited until a matched peer has given an answer that no starter gives: a list of blocks, or a poll's answer without offers.

**Not chosen.** To ask each peer for a list before the first poll, as a spare does. A list can wait for the disk, and the poll would wait behind it.

**Cost.** With a third of the members silent, a start can take one more answer, and at worst 14 s.

**Tests.** `ready_on_a_leading_starters_word.py` and `a_starter_that_has_led_a_slot_does_not_end_the_wait_for_silent_peers`.
