# 9212: forgeries make a sound RPC without the chain's clock seem to lag

Status: fixed

Found by a model testing on real processes. No release had it.

**Cause.** The slot of any refused packet stood in for the clock. So until a true block came on time, a forger could make a starting node unready for 6.4 s, give its consumers `overload`, have it name slots as missed, and widen its window by 100,000 slots.

**Fix.** Only a packet whose signature is good counts. The paced checks of packets from behind the window now take these too.

**Test.** `forged_packets_show_no_lag_of_an_rpc_without_the_chains_clock`.
