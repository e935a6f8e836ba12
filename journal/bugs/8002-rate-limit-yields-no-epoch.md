# 8002: an RPC with a rate limit never yields an epoch

Status: fixed

Found by a model testing 0.7.0.

**Cause.** Calls were not paced, `Retry-After` was ignored, and one refusal discarded the whole sequence with its download.

**Fix.** [One pacer for each RPC](../pacing-an-rpc.md).

**Test.** `five_calls_a_second_are_enough_and_no_call_comes_before_retry_after` and `leaders_are_downloaded_once_though_the_check_after_them_fails`.
