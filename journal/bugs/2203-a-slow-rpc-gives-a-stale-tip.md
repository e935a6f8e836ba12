# 2203: a slow RPC gives a stale tip, and ready members refuse their own blocks

Status: fixed

Found by a model testing epochs and the RPC.

**How it showed.** `slow_rpc_stale_tip.py`. With 9 s for `getClusterNodes`, or 1.2 s for each call, members refused 49 to 60 slots in a row.

**Cause.** The slot was read first, and offered as new after up to 17 more calls. Each later poll then looked like a jump, and made those calls again.

**Fix.** A slot goes to the tracker with the time since it was asked for. A jump is measured from where time has put the chain, and its second reading comes after the slow calls.

**Tests.** `slow_calls_about_the_chain_leave_no_stale_tip`, the slow phases of the seeded test in `rpc_tips.rs`, and the script.
