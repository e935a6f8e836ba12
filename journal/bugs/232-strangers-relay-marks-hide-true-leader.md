# 232: a stranger's relay marks hold back the true leader's fragments

Status: fixed

**Found by** reading, and by a model testing the stream. It came with the marks that outlast a restart (bug 97).

**How it showed.** A wrong schedule let another key begin a block. After the correction and a clean restart, 61 of the true block's 96 fragments were passed on, and the node behind `forward-to` never had the block.

**Cause.** The marks name a slot and an index, and no signer.

**Fix.** A start forgets the marks of each slot whose logged sets another key signed.

**Tests.** `after_a_restart_the_true_leaders_fragments_are_forwarded_and_evidence_once_in_each_run` failed without the fix. The script that showed it passed 3 of 3 times.
