# 5116: at full load, most held packets are turned away

Status: fixed

It is what is left of [bug 3803](3803-far-lag-loses-the-first-blocks.md). A model that fixed that bug named it.

**How it shows.** A node starts on RPCs that lag far. With the least `memory-limit`, it lost 6 of 12 blocks of 60 sets, and said `overload`. That breaks RP5. It lost none when the RPC lagged by 100 slots.

**Cause.** [Held packets](../holding-packets.md) get half of the sets' memory, and full load brings 2 GB in the 6.4 s.

**Fix.** The node [holds no packets](../trusting-the-rpc.md) any more. It is unready for those 6.4 s, says `overload`, names the slots that it missed, and repairs them from peers. The contract now states that limit.

**Test.** `far_lag_names_missed_slots.py sets=60 k=32 memory=187MiB`, and `a_start_on_an_rpc_that_lags_far_is_unready_and_names_the_slots_that_it_misses`.
