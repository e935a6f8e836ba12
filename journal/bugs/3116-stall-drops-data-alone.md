# 3116: a stall drops whole sets that came as data alone

Status: fixed

Found by a model testing the log.

**How it showed.** With `memory-limit` at 192MiB, the disk hung while 14 blocks came without parity. The node dropped 1,909 sets that had all their data, for `pressure`. With parity it dropped no whole set. That breaks promise B7.

**Cause.** A search for a shape waited for room among the reports. Until then its set passed for incomplete, so newer sets pushed it out.

**Fix.** Searches don't wait for room. A set that proves whole without room is kept like one with k positions, and is built again once there is room. The owner also remembers where the last found set's parity ends, for a set that opens later.

**What failed.** Without that memory, sets of 32:41 were still dropped. Only the sequencer could give their first parity index, and it stalls with the disk.

**Not chosen.** To keep every set that waits for a search would let withheld tails hold the memory that honest sets need.

**Tests.** `a_stall_that_fills_the_memory_drops_no_set_that_has_all_its_data`, and `stop_in_stall_data_alone.py blocks=14 stop=late`.

**Cost.** A set that waits is encoded twice. A slot without room now uses its budget for failed tries too.

**What stayed** was bug [3118](3118-stall-drops-uneven-data-alone.md).
