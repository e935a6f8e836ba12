# 903: a host's signer can make the ticket secret public or useless

Status: fixed

Found by the [review of keys](../review-of-keys.md), by reading. No release had it.

**Trigger.** A host's `Signer` randomises its signatures, as some hardware does. Or it fails once, and returns zeros, since it has no way to say so.

**How it showed.** It was not run. The record would name another ticket key than the node uses, so no ticket would ever work. After a failure, anyone could work out the node's tickets and permits.

**Cause.** The keyring, the record, a spare and an observer each asked for the signature anew, and none checked it.

**Fix.** `SteadySigner` asks once in a run, and takes random bytes in place of a signature that does not hold.

**Test.** `a_signer_that_varies_or_fails_gives_one_secret_for_each_run_which_nobody_can_guess`.
