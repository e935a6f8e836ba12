# 12206: clients of entries get void batches after their marker

Status: fixed

Found by a model testing the node with a late set.

**Cause.** The batches beyond a hole were given with no regard to `UpdateParent`. A late void batch then followed the marker, and a batch that counts could come before a late marker, which cancels it for the client.

**Fix.** Until a slot's marker has been given, no hole is passed that may hold it, or that it is seen to follow. Agave 4.4.0 allows one only in the first slot of a leader's turn (`UpdateParentNotFirstInLeaderWindow`), so a hole may hold one in one slot of four, and only once the stream has seen a header.

The first fix left void batches out, and gave batches again that had come before a late marker. A test that expects each batch exactly once caught both, and this rule is simpler.

**Cost.** In those slots, a lost set holds back all later batches until it is repaired. In another slot, which Solana would reject, a batch can still come before a marker that was lost.

**Test.** `each_batch_of_entries_stays_on_its_side_of_a_marker` in `keelway-api`.
