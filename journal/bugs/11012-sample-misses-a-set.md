# 11012: sampling can miss a set that shows 32 positions

Status: fixed

Found by a model testing the packet path.

**Trigger.** A flood of copied signatures, at 280,000 packets a second, makes the node hash only a sample. A forger sends four forgeries with each honest signature, just before its set. The set is 2:2, or it shows only every second position, as when one of two links that take turns is down.

**How it shows.** A node without peers lost 10 of 10 blocks on half a core. It says `overload`.

**Cause,** by reading. The sieve's sample is one residue modulo 4, and a root needs two positions in it. Skipped packets are never offered again.

**Fix.** Only a flood of over 400,000 unverified packets a second, or [pressure](../pressure.md), is sampled. What the sample leaves out is hashed in spare time, and checked before it is turned away. The sample now has a secret one of each four positions in a row. Of a set with every second position it has under two in one case of 4,000, where one residue missed half of them.

**Test.** `sample_misses_a_set.py`, `a_set_that_shows_every_second_position_is_found_in_the_sample` and `within_full_loads_rate_no_forger_has_four_cores_turn_a_packet_away`. Both Rust tests failed before.
