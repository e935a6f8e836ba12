# 212: a late block from behind the window is not forwarded

Status: open

It was left by the fix of [59](059-forward-to-misses-repair.md), and a model showed it on real nodes.

**Trigger.** A member gets a block as `late` after its slot has left the window. A node behind its `forward-to` has a longer window, or holds it at a root.

**How it shows.** That node never gets the block. A spare is not affected, since it asks its primary.

**Cause.** Only the workers hand fragments to the relay, and they refuse a slot outside the window. With the slot goes the record of which fragments were passed on.

**Options.** Neither was built. Sending the whole block past the workers would repeat what was sent while the slot was in the window, and the promise is at most once. A `gap` does not show that nothing was sent, since the slot goes on collecting.
Logging which indices were passed on would be exact, and would also end the repeats after a restart, at the cost of a record on the packet path.

**Test.** `late_block_not_forwarded.py`. Its control passes.
