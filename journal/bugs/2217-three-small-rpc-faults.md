# 2217: a usage error prints a URL's secret, a login lacks its colon, and the RPC is polled too hard

Status: fixed

Found by a model testing epochs and the RPC.

**How it showed.** `small_rpc_faults.py`. `--rpc URL1 URL2` printed all of the second URL. `https://TOKEN@host` was sent as `TOKEN`, where basic authentication needs `TOKEN:`. With `--tip host` and no tip yet, the node asked for `getClusterNodes` at each poll.

**Cause.** The parser quotes a word that it refuses. The login was sent as it was written. Each slot counted as a jump from the tip of 0.

**Fix.** A usage error shows no more of a URL than its scheme. A login always has its colon. Only a slot that is to move the tip is confirmed.

**Tests.** `init_takes_an_rpc_and_a_bad_url_is_refused_without_being_quoted`, `a_password_goes_in_a_header`, `a_node_that_awaits_its_hosts_tip_does_not_ask_for_the_cluster_at_each_poll`, and the script.
