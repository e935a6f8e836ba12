# 261: a node serves only its last 4,096 late proofs

Status: fixed

It was a limit in the manual of 0.5.0, found by a model reading the code. It was shown on a real log and ledger, but not between processes.

**Trigger.** Over 4,096 conflicts are found after their slots have closed, within one log.

**How it showed.** For the older slots the node listed the block with no conflict, gave no proof, and named none in its answers to polls. A peer that had been away never got those.

**Cause.** A search for a slot's records ends where the slot closed. Later conflicts were found only through a list in the checkpoint, from which the oldest made way.

**Fix.** They are [shelved](../shelves.md), and each look-up on the disk reads the shelves that cover its slots. Answers to polls draw from one shelf at a time as well.

**Test.** `every_late_proof_of_the_log_is_served_and_offered` fails with the planted fault `cut-lists-leave-no-shelf`.

**Cost.** Such a look-up reads up to one more checkpoint for each 2,048 late conflicts in the log. Damage that can't be mended costs a shelf's proofs, and not its slots' blocks.
