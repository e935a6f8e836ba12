# 12206: clients of entries get void batches after their marker

Status: fixed

Found by a model testing the node with a late set.

**Cause.** The batches beyond a hole were given with no regard to `UpdateParent`. A late void batch then followed the marker, and a batch that counts could come before a late marker, which cancels it for the client.

**Fix.** A batch from before a marker that has been given is left out. A hole that may hold a marker is not passed. Agave 4.4.0 allows one only in the first slot of a leader's turn (`UpdateParentNotFirstInLeaderWindow`), so that holds for one slot in four, and only once the stream has seen a header. If a marker turns up in a hole of another slot, the batches after it are given again.

**Cost.** In those slots, a lost set holds back all later batches until it is repaired, unless the marker is among them.

**Test.** `each_batch_of_entries_stays_on_its_side_of_a_marker` in `keelway-api`.
