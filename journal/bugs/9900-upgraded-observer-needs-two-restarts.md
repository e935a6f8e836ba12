# 9900: an observer that is upgraded after its upstream comes up unready

Status: fixed

Found by a model that upgraded a cluster with `rpc` from 0.7.0. It came with the fix of [bug 9766](9766-observer-does-not-take-its-upstreams-rules.md).

**How it showed.** The members were upgraded first, as the changelog said. Each observer then started under Keelway's rules, and stayed unready until a second restart.

**Cause.** Only a node without a log asked for the rules before it opened one. A folder of 0.7.0 has a log, but no stored rules.

**Fix.** A start also asks while no rules are stored.

**Cost.** Until an upstream has told them, each start waits some seconds for one that is silent.

**Test.** `an_observer_takes_its_upstreams_rules_and_is_unready_until_it_has_them`.
