# 932: shuffled blocks of small sets are still lost on shared cores

Status: open

Found by a model that ran the scripts of fixed bugs on a busy machine. It is what is left of bugs [244](244-shuffled-blocks-lost.md) and [540](540-dear-honest-sets-past-the-cpu.md), whose scripts can fail there.

**Trigger.** `shuffled_blocks_lost.py`, with busy programs on the node's four cores, while the machine's other cores are busy too. The node got 1.1 to 1.7 cores.

**How it shows.** Blocks are lost, with `overload`. These came, of 12, in runs in turn at a load of 20 to 55 on 32 cores:

| Build | `spin=4 k=8` | `spin=8` |
| --- | --- | --- |
| Before the shards (87390f62) | 12, 12, 5, 12 | 12, 12, 8, 5, 8 |
| With them (3b1c21fd) | 12, 12, 3 | 10, 6, 12 |
| Later, with helpers called more slowly (5f8e8c6b) | 5, 4, 10, 12 | 12, 12 |

**Cause.** The node lacks CPU: such a block takes about 1 s of a slow core. The sockets then overflow while memory is still free, and their drops spoil every slot.

**Tried.** [short-of-cpu.md](../short-of-cpu.md) has the trace, and a design that lost fewer, whole blocks. It cost other loads blocks and time, so it was taken back.
[Random drops before the overflow](../drops-in-runs.md) saved three more blocks of 12, in two runs of two. They still lost 3 and 5, and would cost blocks without parity, so they were taken back too.

**Test.** `shuffled_blocks_lost.py spin=8 k=8`.
