# 8003: a first start takes no block if its RPC is behind, or cannot tell

Status: fixed

Found by a model testing 0.7.0.

**Cause.** Bad health ended the poll before it asked for leaders, and the clock was read only as `jsonParsed`.

**Fix.** [Health only widens the window](../pacing-an-rpc.md#health-and-missing-calls), and the clock is read as base64.

**Test.** `an_rpc_that_says_that_it_is_behind_still_gives_leaders_and_a_tip` and `refused_packets_show_how_far_an_rpc_without_the_chains_clock_lags`.
