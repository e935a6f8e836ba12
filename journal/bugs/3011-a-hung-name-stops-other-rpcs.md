# 3011: one RPC's hung name stops every other RPC that has a name

Status: fixed

Found by a model testing the operator's tools.

**How it showed.** `hung_name_starves_other_rpc.py`. No nameserver answered for one RPC's name. The tip stood still from the 6th second on, and the log blamed the other RPC.

**Cause.** All RPCs share as many threads as there are names. A look-up outlasted its call, and each retry took another thread.

**Fix.** Each RPC has at most one look-up under way.

**Tests.** `retries_of_a_name_that_hangs_leave_a_thread_for_another`, and the script.
