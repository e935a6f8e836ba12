# 8004: Firedancer cannot be the RPC, and `doctor` passes a useless one

Status: fixed

Found by a model testing 0.7.0.

**Cause.** The node needed `getEpochSchedule` and `getClusterNodes`, and `doctor` asked no RPC.

**Fix.** `getEpochInfo` stands in for the first, and the second is needed only without a chain version. `doctor` asks each RPC for its chain, slot and leaders.

**Test.** `a_validators_default_rpc_serves_once_the_chain_version_is_set_and_doctor_says_so` and `one_epochs_info_gives_the_bounds_of_all_up_to_the_next`.
