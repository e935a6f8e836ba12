# 2211: an RPC that slows down spoils the measured pace

Status: fixed

Found by a model testing epochs and the RPC.

**How it showed.** `struggling_rpc_spoils_pace.py`. The chain made a slot in 200 ms, and `slot-ms` was 400. The RPC ran at half pace for 10 s, and the node lost every block after that.

**Cause.** The pace was measured from a tip that was falling behind, so the window stretched more slowly than the chain ran.

**Fix.** The window stretches by the fastest of the measured pace and the last two that blocks bore out. That is also the pace that the node stores. See [the rule](../what-bears-out-a-tip.md).

**Tests.** `an_rpc_that_slows_down_does_not_slow_the_measured_pace`, the seeded test beside it, and the script.
