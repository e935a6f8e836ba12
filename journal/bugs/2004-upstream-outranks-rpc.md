# 2004: an upstream's leaders outrank the observer's own RPC

Status: fixed

Found by a model testing observers.

**How it showed.** An observer had `--rpc` and an upstream with a key, whose schedule was wrong and came sooner. It never asked the RPC for that epoch, gave a block that the wrong key had signed, and refused the leader's.

**Cause.** Any stored epoch with the right bounds counted as the RPC's own.

**Fix.** A node with an RPC takes no leaders from upstreams, and leaves out those that an earlier run stored. Letting the RPC ask anyway and win later was the first idea. But the wrong key would count until the RPC has answered, and a delivered block can't be taken back.

**Test.** `an_observer_with_an_rpc_goes_by_no_upstreams_leaders_however_slow_that_is`, and `upstream_outranks_rpc.py`.

**Cost.** Such an observer's History reaches only the epochs that its RPC, host or files have given, as a member's does. Its tip came only from the RPC before too.
