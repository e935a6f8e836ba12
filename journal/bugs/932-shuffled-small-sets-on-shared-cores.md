# 932: shuffled blocks of small sets are still lost on shared cores

Status: limit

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

## Against the promise

The contract names four cores that four programs keep busy, at full load, which has 32:32 sets. These runs had four cores with AVX-512, in a machine whose other cores were all busy:

| Load | Busy programs | Cores that the node got | Blocks |
| --- | --- | --- | --- |
| Full load, `busy-cores:5` | 4 | 1.6 | all, with a p99 of 6 ms |
| Shuffled 8:8 | 4 | 1.5, 1.7, 1.8 | 24 of 24, 12 of 12, **17 of 24** |
| The same | 6 | 1.6 to 1.7 | 9, 12 and 12 of 12 |
| The same | 8 | 1.4 | 5, 8, 9 and 9 of 12 |

So the script's eight programs are outside that promise. Beside four, shuffled 8:8 sets need about all that the node gets. The run that lost seven turned packets away only with its memory full, and lost none at the sockets.
Beside eight the sockets still overflow, which breaks the promise that nothing is lost while memory is free. A node that stays so far behind now [finishes some blocks](4401-overload-spoils-every-block.md).

"Try spinning less for a lock whose holder has lost its core" spins 3 µs from the third try on. Runs in turn:

| Load | Without | With |
| --- | --- | --- |
| `spin=8 k=8`: blocks of 12 | 8, 9, 9 | 12, 8, 12 |
| `spin=6 k=8` | 9, 12, 12 | 12, 12, 12 |
| `tiny_lies_delay_blocks.py` with AVX2: p99 in ms | 114, 31, 46 | **234, 45, 72** |
| `churn:9` with the log in memory | 17, 30 | **22, 36** |

It was taken back: it saves blocks beyond the contract's load, and was slower in all five pairs within it.

## With the ring and the sieve

The sockets no longer overflow: no run lost a packet there. With `spin=8 k=8` the node got 1.3 to 1.4 cores, and finished 6, 11 and 12 of 12 blocks. The first two runs filled its memory, and it turned packets away.
With `spin=4 k=8` it finished all in three runs. So it still lacks CPU for these sets.

One later run, with [slow sets gathered](../gathering-slow-sets.md), finished all 12 on 1.2 cores, with a p99 of 7 s. Nothing was changed for this bug: its packets go aside and the sockets don't overflow, so [the kernel drops no slot](../past-the-cpu.md).

## With skipped slots

Such a block takes about 1 s of a core, and one comes every 0.4 s. So 1.2 cores can finish 48% of them, and no node could do better. The node now [skips whole slots](../skipping-slots.md) before its port overflows.
In one run side by side with AVX2, it finished 7 blocks of 12 on 1.2 cores, where it had finished 3 on 1.3. That is over 48%, since it works off its backlog after the load has ended.
