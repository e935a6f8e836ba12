# 9210: short epochs lose blocks, though their RPC has no rate limit

Status: fixed

Found by a model testing on real processes. No release had it.

**Cause.** With epochs of 32 slots of 100 ms, the node lost 2 of 299 blocks in 30 s, and 0.7.0 none of 202. After a burst of 40, the pacer gave every RPC only 4.5 calls a second, so the next epoch's leaders came too late.

**Fix.** Calls are spaced only once that RPC has refused one.

**Test.** `no_call_waits_for_an_rpc_that_has_never_refused_one`.
