# 14: one flipped bit in an old checkpoint refuses every cursor and all old blocks
Status: fixed

**Found by** a model testing the log.

**How it showed.** With one bit flipped in the middle segment's checkpoint, a consumer that had every event got `damaged_log`, and fetch refused 17 of 30 blocks that had no byte in that segment.
One bit in a segment's first head made the whole segment before it unreadable.

**Cause.** Every look-up is a binary search of checkpoints, and failed with any that it probed. And a segment's extent is stored only in the next one's first head.

**Fix.** `Checkpoint::read` makes a damaged checkpoint again, from the one before it and that segment's records, with the sequencer's own code. So no caller has to know. The report suggested probing a neighbour,
but about twenty callers read checkpoints, and a cursor needs its own segment's.

- The oldest checkpoint of a trimmed log can't be made again. A search then starts from a blank one, so blocks are still found. Consumers treat that one segment as trimmed.
- Without its extent, a segment is walked, and the index that is stored at its end shows that nothing is missing.
- A start still refuses a damaged checkpoint in the newest segment. A rebuilt one lacks the links of slots that closed in between, which only the sequencer needs.

**Tests.** `a_damaged_checkpoint_costs_no_block_and_no_cursor` damages each sealed segment's in turn, on a whole log and on a trimmed one. `a_damaged_first_head_spoils_nothing_of_the_segment_before`. I saw both fail without the fix.

**Script.** `damaged_checkpoint_refuses_all.py`, also with `what=head`: passed.

**Cost.** Each read of a damaged checkpoint lists one segment. The node does not warn of it, and `log verify` names it.
