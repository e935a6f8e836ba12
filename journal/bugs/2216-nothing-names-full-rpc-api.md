# 2216: nothing says that a validator's RPC needs `--full-rpc-api`

Status: fixed

Found by a model testing epochs and the RPC.

**How it showed.** `validators_rpc_unusable.py`. With the manual's command, the node got nothing, and said only "getEpochSchedule: no such method".

**Cause.** Agave serves that call and `getClusterNodes` only with the flag, which is off by default. Our mock served everything.

**Fix.** The error and the manual name the flag. The mock now has the flag, Agave's ten epochs and its health limit of 128 slots.

**Tests.** `a_validators_default_rpc_is_told_of_the_flag_that_it_lacks`, and the script.

**Option not taken.** `getEpochInfo` gives the current epoch's bounds without the flag. But no such call gives the chain version, so the node could not tell that its RPC had moved to a restarted cluster.
