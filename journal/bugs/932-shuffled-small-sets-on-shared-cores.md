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

**Cause.** Not traced. The newest build did worse with 8:8 sets and better with 16:16, but these runs are too few and too noisy to show either.

**Test.** `shuffled_blocks_lost.py spin=8 k=8`.
