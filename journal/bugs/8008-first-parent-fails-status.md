# 8008: on a running chain, `status` fails until the log has turned over

Status: fixed

Found by a model that tested the node beside Solana's validators and their source.

**Cause.** The first block's parent counted as lacking, and only a trim or a host's root cleared a hole.

**Fix.** A hole fails `status` and sets `keelway_ancestor_missing` only while a host or a connected follower needs it. Any other hole inside the log is a warning, and the first block's parent is none.

**Test.** `a_hole_is_needed_only_by_a_host_or_by_a_follower_that_reaches_it`.
