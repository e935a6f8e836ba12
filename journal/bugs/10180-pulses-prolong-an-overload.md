# 10180: a forger's pulses keep a lone node dropping slots after an overload

Status: fixed

Found by a model that tested the kernel's dropping of slots. No release has it.

**Trigger.** A node without peers has been overloaded once. A forger then sends a pulse just before each slot, which fills over a fifth of the ring and sockets but overflows neither.

**How it shows.** With pulses of 48,000 packets, a node on a shared core lost 8 of 10, 8 of 8 and 8 of 8 honest blocks. With the core to itself it lost 2 of 8. The same pulses cost none without the first overload, and none before queues shut early.

**Cause.** For a second after it has opened, a queue shuts at a fifth of its room, and each such shut began that second anew. The slot that began meanwhile lost its start, and was given up.

**Fix.** Queues no longer shut early, nor in a flood. See [past the CPU](../past-the-cpu.md#two-ways-to-shut-that-were-taken-out).

**Test.** `pulses_shut_out_slots.py`. A lone node now [skips slots](../skipping-slots.md) in place of shutting, and `no_forger_has_a_slot_skipped_by_a_node_with_twice_the_cpu_that_it_needs` covers that.

**On a busy machine** the script can fail without this bug, since the node is slow to work off the first flood. At a load of 150, ac700273 lost 0 or 1 of the 8 blocks in two runs of one build, and 5 in both runs of another.
