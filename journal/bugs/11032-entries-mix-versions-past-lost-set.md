# 11032: past a wholly lost set, entries can mix two versions

Status: open

Found by a model that held the docs against the contract.

A leader signs two versions of a block, and the node gets the sets before a hole from one, and those after it from the other. Only the missing set ties the two sides together, so with no shred of it the node can't tell this from an honest block that has lost a set.

The contract asks both for one version of a slot, and that a lost set holds back only its own batches. The node keeps the second, and no way to keep both was found. To keep the first, a node with a feed and no repair would have to give up the rest of every slot that loses a set.

The stream does stop at any sign of a second version, which `entries_of_a_slot_stop_at_any_sign_of_a_second_version` tests. For the same reason it gives nothing past a break in a block's chain of roots (11040): from there on, the sets may be another version's.

**Test.** `entries_mix_versions_past_lost_set.py`.
