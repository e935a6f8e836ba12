# 13: damage just after a delivery and a kill passes for a torn tail
Status: fixed

**Found by** a model testing the known issues. The manual had it as a limit.

**How it showed.** A node was killed just after it delivered a block, and one bit of that commit flipped. `log verify` exited 0, the block was gone, and its `seq` 9 and 10 went to other events.

**Cause.** Only a later commit said that one had been durable. With one write, a crash during it and damage after it leave the same bytes.

**Fix.** Each commit is followed by a second durable write, its *receipt*, and readers see the commit only after that. A commit with a receipt is never taken for torn. Receipts go in `log/receipts`, a ring of eight blocks.

| Where the mark could go | Verdict |
| --- | --- |
| An empty commit after each | Small commits would take twice the room, and overlapping commits already use that place. |
| A flag in the commit's own head | It is lost with the head's block. |
| A file of its own | Chosen, and the only one built. |

A receipt speaks only for its own commit, so overlapping commits need no order among their receipts. If an earlier commit is torn, a later one is discarded in spite of its receipt, since no reader saw it.
Receipts past the log's end are dropped before the next commit, or a commit that is torn in the same place would pass for damage. A newest segment that was cut short still counts as rolled back.
A replay into a new folder and the slot summaries write none.

**Tests.** `with_receipts_no_damage_to_a_commit_that_was_shown_passes_for_a_torn_tail`, which I saw fail with receipts ignored, and `the_receipt_of_a_commit_that_was_rolled_back_makes_no_torn_tail_damage`. The simulator's nodes write receipts too.

**Script.** `fresh_damage_passes_for_torn.py`: passed.

**Cost.** Every commit waits for two syncs in turn, and writes 4 KiB more. In two alternating runs of `keelway testnet --nodes 1 --seconds 4 --load light`, with a development build on three busy cores, a commit's median went from 0.95 and 1.00 ms to 1.34 and 1.42 ms,
and delivery's from 1.8 and 2.1 ms to 2.2 and 2.4 ms. The tails were all noise. I measured neither full load nor a slow disk. On a slow disk a commit should take twice as long, and the manual's figures are from before this.
A node whose last commit is damaged in a head now refuses to start, where it used to drop that commit. A damaged receipt counts as none, so the old loss needs damage in two places.
