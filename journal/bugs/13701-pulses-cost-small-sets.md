# 13701: a forger's pulses cost a node small sets, though it has CPU to spare between them

Status: open

Found by a model testing the unverified queue. It is what remains of bug 12302.

**Trigger.** A forger sends tens of thousands of forgeries at once, faster than the node can check them, and stays under full load's rate on average. Honest sets show no more positions than the forged groups, as one fragment of a 1:1 set does.

**How it shows.** With 60,000 in each slot, a node without peers lost 2 of 10 blocks on under one of its three cores. It lost all ten before bug 12302's fix. A lone fragment of a second version can be lost too. The node says `overload`.

**Cause.** 10,000 packets at over 400,000 a second and a wait of 2 ms are [pressure](../pressure.md). Until it ends, a pulse looks just like the start of the peak flood.

**Why it is open.** Checking a slot's worth of packets before pressure begins would take 0.5 s of CPU, and would delay every set at the start of each real flood. With 16,384 packets in place of 10,000, the search's model already showed a wait of over 10 ms. No fix was built.

**A fix to try.** Copy the first 120,000 packets that pressure lets go into free memory, whatever their slots, and check them in spare time. Packets that are put aside today lie by slot and are copied under the owner's lock, so that needs a store of its own.

**Test.** `pulses_cost_small_sets.py`.
