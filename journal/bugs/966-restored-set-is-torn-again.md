# 966: a set that was written back counts as torn again

Status: fixed

Found by reading, after one run in fourteen in which a lone node's fill got `late` for two torn slots and never their blocks. That run was not kept, so this is its likely cause and not a proven one. No release has the bug.

**Trigger.** A read of a torn set is under way while the set comes again and is written back.

**How it shows.** Consumers are told of the block, but fetches and `History` don't find it until the next start. The owner has finished the set, so its fragments don't mend it a second time.

**Cause.** Any read that finds torn bytes lists the set, also if it took those bytes before the write.

**Fix.** The log remembers what this run has restored. Such a read lists nothing, and is made again.

**Test.** `a_read_from_before_a_blob_was_restored_does_not_list_it_as_torn_again`.
