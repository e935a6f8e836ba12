# 12302: a forger within full load's rate starves small or slow sets

Status: fixed

Found by a model testing the packet path.

**Trigger.** A forger that hears nothing sends 280,000 packets a second at the newest slots, in groups of 15. Honest sets are 4:4, or they are 32:32 and come as data alone over 0.3 s. Sets of 8:8, which show 16 positions, all came.

**How it shows.** A node without peers lost 10 of 10 blocks on about one of its three cores. It says `overload`.

**Cause,** by reading. With few cores, one helper makes the checks that wait. Once the sieve overflows, time earns no checks and each costs eight times as much (`intake/src/worker/savings.rs`). Groups of 15 then hold the savings at 1/16. By aiming at a slot, the forger also ends its right to have packets put aside (`intake/src/owner/admission.rs`).

**Fix.** A full unverified queue is checked unless the node is [under pressure](../pressure.md), and all cores but two check in spare time. The savings are gone. It costs CPU: forgeries now take the idle cores. Past the CPU, a set that shows fewer positions than the forged groups can still be lost, since nothing tells them apart.

**Test.** `forger_starves_small_sets.py`, and `within_full_loads_rate_no_forger_has_four_cores_turn_a_packet_away`, which failed before.
