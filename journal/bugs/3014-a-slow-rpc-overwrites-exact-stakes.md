# 3014: a slow RPC overwrites exact stakes

Status: fixed

Found by a model testing the operator's tools.

**How it showed.** `slow_rpc_overwrites_stakes.py`. A second RPC took 8 s for the leaders. Counts of slots then stood for the stakes for 5 s, in which a staked member without a leader slot was no member.

**Cause.** The node looked for the epoch before its slow call, and the store let any other stakes of an RPC replace the stored ones.

**Fix.** Counts of slots replace no stored stakes.

**Tests.** `exact_stakes_replace_counts_of_slots_but_not_the_other_way`, and the script.
