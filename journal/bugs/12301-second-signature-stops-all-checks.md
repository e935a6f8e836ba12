# 12301: forgeries under a set's second signature stop all checks

Status: fixed

Found by a model testing the packet path.

**Trigger.** A leader signs one root twice and completes its block. Anyone then repeats a false tree and lone forgeries under the second signature, at 120,000 packets a second or more. The signature of a set that the node has forgotten does as well. Honest packets come at a low rate.

**How it shows.** A node without peers lost 10 of 10 honest blocks on half a core. It says `overload`, and names nobody.

**Cause,** by reading. `opened` in `intake/src/worker/batch.rs` says that a signature needs no check, and is never taken back. Such packets pass the sieve, though their shard calls them unverified. They earn no savings and are not sampled, yet they count as hashed, which switches off spare time and counts each position four times. The false tree then holds the savings so low that no honest set is checked.

**Fix.** A stranger's packet that its shard calls unverified is parked again, and its entry in `opened` is removed, so no packet gets a check or a hash by another way. A root's positions count for four only if they are in the sample, and 16 rank highest. Nothing switches spare time off, and [no packet is turned away without pressure](../pressure.md). It costs CPU: forgeries now take the idle cores.

**Test.** `second_signature_stops_checks.py`, and `within_full_loads_rate_no_forger_has_four_cores_turn_a_packet_away`, which lost 20 of 20 sets to such forgeries before.
