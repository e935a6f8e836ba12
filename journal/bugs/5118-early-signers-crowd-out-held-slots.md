# 5118: twelve early signers crowd out honest leaders' held slots

Status: fixed

Found by a model testing [the holding of packets](../holding-packets.md).

**How it shows.** A node starts on RPCs that lag far. Twelve keys that each sign four far slots cost it 3 of 12 blocks, and sixteen cost it 6. It says `overload`. That breaks RP5.

**Cause.** The keys share 48 far slots, and in a tie the newest slot goes.

**Fix.** The node [holds no packets](../trusting-the-rpc.md) any more. It is unready for those 6.4 s, says `overload`, names the slots that it missed, and repairs them from peers. The contract now states that limit.

**Test.** `far_lag_names_missed_slots.py liars=16`, and `a_start_on_an_rpc_that_lags_far_is_unready_and_names_the_slots_that_it_misses`.
