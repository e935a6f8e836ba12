# 8014: a holder that can't read its proofs says that it has none

Status: fixed

Found by a model reading 0.7.0.

**Cause.** `LocalLog::proofs` turned an error into an empty list, which could hide a conflict.

**Fix.** The answer is `Unknown`. History asks that peer again for 5 s, and then the next that lists the proof. If its own log has the proof and can't be read just now, the call ends with `busy`.

**Not covered.** If no holder can give the proof, History gives the block without it, and no field says so.

**Test.** `a_log_that_cannot_be_read_does_not_know`.
