# 85: in a disk stall the node drops sets that have all k positions

Status: fixed

Found by a model testing the core. With the disk full for 16 s, `drop` events for `pressure` named sets that held k positions. The script is `stall_drops_complete_sets.py`.

**Cause.** A set that waited for room to be recovered stayed in the list of incomplete sets, and was the oldest there.

**Fix.** Such sets have a list of their own, which is used only at a stop, or if other parts of the node take back so much borrowed memory that those sets alone would pass `memory-limit`. New packets are put aside, and then turned away,
before they take 7/8 of the pool. See [putting packets aside](../putting-packets-aside.md).

**Test.** `a_long_stall_turns_new_packets_away_and_drops_no_set_that_has_k_positions`, which failed with its planted fault.

**Runs.** The script passes.

**What the fix broke.** A model testing it found that a long stall dropped a half-submitted set of the host. The host's sets went whenever no other incomplete set was left, and the waiting sets no longer counted as such.
They now go last of all. `a_long_stall_drops_no_half_submitted_set_of_the_host` failed before that.
