# 10400: `status` points to the finding `rpc` on a node that has no RPC

Status: fixed

Found by a model that planted faults in order to write the manual's page on diagnosis.

**How it showed.** A member with a wrong `chain-version` was not ready, and the fix under that finding was "see the finding `rpc`". There was no such finding. An observer of another chain's upstream got the same advice.

**Cause.** The advice went by the words "another chain" in the reason, which a peer's refusal has too.

**Fix.** Only a node with an RPC is sent there. An observer gets the advice for upstreams, and others are told to compare chain versions.

**Test.** `a_node_without_an_rpc_whose_peers_have_another_chain_is_sent_to_its_chain_version`.
