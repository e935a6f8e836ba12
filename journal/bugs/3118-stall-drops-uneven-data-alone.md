# 3118: a stall still drops whole sets of k:m that came as data alone

Status: open

Found by a model testing the fix of [3116](3116-stall-drops-data-alone.md).

**Trigger.** The disk stalls until `memory-limit` is full, while sets with unequal data and parity come as data alone. Whole sets are dropped for `pressure`, so a node without peers loses those blocks.

**How it shows.** With sets of 8:11 and little memory, a stall dropped 29 to 286 whole sets of 14,000. If one set in 50 had parity, it dropped over 8,000.

**Cause, by reading.** In a stall, only a searched set says where the next one's parity begins. After one that came with parity or was turned away, no later set of its slot can be proved whole.

**A fix to try.** Have every recovered set tell the owner where its parity ends.

**Test.** `stall_beside_liars.py m=11 parity=50`.
