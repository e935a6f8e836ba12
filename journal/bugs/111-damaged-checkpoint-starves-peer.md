# 111: one flipped bit in a peer's old checkpoint keeps all its old blocks from spreading
Status: fixed

**Found by** a model testing suspected faults.

**How it showed.** A member that had been down got a `gap` for 31 of 31 blocks that lay wholly in the holder's sound segments.

**Cause.** The holder's listing failed on the checkpoint, so it answered each survey with "catching up".

**Fix.** That of [bug 14](014-damaged-checkpoint-refuses-all.md): the checkpoint is made again. A segment that can't be listed at all, because it is cut short or overwritten, still fails each survey that touches it.

**Test.** `a_damaged_checkpoint_costs_no_block_and_no_cursor`, which I saw fail without the fix. It covers the archive's look-ups, and only the script has two members.

**Script.** `damaged_checkpoint_starves_peer.py`: passed once, with 31 of 31 blocks.

**Cost.** None beyond bug 14's.
