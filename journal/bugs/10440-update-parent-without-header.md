# 10440: the node names another parent than Agave if the bytes before an `UpdateParent` are malformed

Status: fixed

Found by a model that read the code against Agave 4.4.0's source. It was not run against a validator.

**Trigger.** A modified leader, under Alpenglow and `--rules solana`, does one of these:

- It begins a block with no header, and later sends an `UpdateParent`.
- It splits an `UpdateParent` between two fragments, and later sends a whole one that names another parent.

**How it showed.** For the first, the node gave the fragments' parent, no `voids_earlier` and no Alpenglow id. For the second, it went by the split marker.

**Cause.** The node took a block's start to be sound. Agave replays from the marker on (`child_bank_replay_start`), and counts a missing header as an error that the marker cures (`is_update_parent_recoverable_replay_error`). It reads a marker from one shred (`maybe_parse_update_parent`). So both blocks can become final.

**Fix.** An `UpdateParent` counts without a header, and a marker only within its set's first fragment. So the roots of every block are kept until it ends, at 20 bytes a set. Under Tower any `UpdateParent` kills the slot, so no final block changes there.

**Left.** A peer that logged such a block under Keelway's rules finds it only by its plain id, since it looks for a header first.

**Tests.** `a_marker_moves_the_parent_of_a_block_without_a_header`, `an_update_names_the_parent_of_a_block_without_a_header` and `a_marker_that_is_split_between_two_fragments_is_none`. An older assertion had required the wrong answer.
