# Skipping whole slots

## The problem

A node without peers that had half of the CPU for its load finished a tenth of its blocks ([9700](bugs/9700-few-blocks-far-past-the-cpu.md)).
It shed packets, and one short set costs a block. It [shut its queue](past-the-cpu.md) only after an overflow had spoiled a slot, and then gave up the slot that had begun meanwhile.
It also took its own losses for a flood, which turned the shutting off ([12305](bugs/12305-overload-passes-for-a-flood.md)).

[The architecture](../docs/internals/architecture.md#past-the-cpu) has the rule that replaced this. A model that reviewed the design had built a prototype, with one seat and only the eBPF filter.

## The limit

Let a block have N packets, and the node a share f of the CPU that it needs.

- It can finish at most f of the blocks. Forgeries take their time in skipped slots too, so at full load it is a little less.
- A block that has the node to itself leaves a backlog of (1 − f) × N. With less room, no block finishes.
- Reaching 0.8 f at every f takes about (1 − 0.4 f) × N, since the node needs work in hand while a slot is skipped.

N is 120,000 at full load and 200,000 at peak load, since a node that is behind has finished no set whose copies the kernel could drop.
The ring has room for 49,000 unread packets. The sockets hold 87,000, or 58,000 on one or two cores, and the rule counts on three quarters of those.

## Options

| Option | Outcome |
| --- | --- |
| Drop by header, once a slot's first packet is read | Not built. A skipped slot would still fill the queue, which then needs N / f − N |
| Refuse all slots above the newest that has begun | Not built. The node is behind, so it would cut off slots that it has not yet seen begin |
| Have the kernel decide at a slot's first packet | Not built. A forger sends that packet, and classic BPF has no state |
| Drop a secret share of the slots | Not built. The port holds about one block, so it can't wait for a share to average out |
| Name slots by the tip | Not built. An RPC's tip lags, seats are up to three rounds apart, and a feed that catches up ignores it |
| Skip once packets wait for a quarter of a slot, as in the prototype | Not built. By arithmetic it gives 0.68 f at f = 0.74, and it skips slots that the buffers would have held |
| **Name each seat's next slot from its last start, and skip it only if it would not fit** | Built. A wrong forecast wastes a skip, but spoils no slot that was to be taken |

The measure is the port's backlog in packets, which also narrows the queue. The workers' pressure goes by the wait, and decides only whether the ring is read first.
The watch for floods remains for the status, and for members. Nothing that a lone node drops depends on it.

## What a forger can do

A skip needs a backlog that grew in two periods, each with no rest for half of its time, and with new fragments taking half of the work. Forgeries only lower that share.
A model of the port, `shedding/skipping/tests.rs`, has a forger search for pulses of forgeries and replays, up to the peak flood's rate.

| The node has | The search found |
| --- | --- |
| twice the CPU that it needs | no skip. Without the test of the share, it finds one |
| 1.2 times | at most one more lost slot than with no rule |

So a forger's influence is not nil. He can time that one slot, if he keeps such a node behind for two rounds and fills half of its port.
A flood can also turn the rule off, and the port then overflows as it would without one. The model assumes that a forgery costs at most a quarter of a new fragment, which holds under pressure.

## The model's figures

Blocks kept, as a part of f, with the room of a four-core node. None is lost from f = 1.2 on.

| f | 0.3 | 0.35 | 0.4 | 0.45 | 0.5 | 0.55 |
| --- | --- | --- | --- | --- | --- | --- |
| One seat, 400 ms | 0.79 | 0.77 | 0.81 | 0.90 | 0.95 | 0.92 |

With 200 ms slots, with four seats, and with 16 seats in rounds of 50 ms, it was 0.89 or more. With no rule, f = 0.5 keeps under a tenth of the blocks.

## Real nodes

All had AVX2, on 16 cores of an EPYC VM whose other cores were compiling. "Before" is 49069779. "After" also has the workers' rule of pressure, which checks no lone forgery while the node is behind.

Full load, with the node on one core beside busy programs. It needs about 0.9 cores. Each cell has the blocks of 30 in each run. The sender was up to 0.3 s late.

| The node got | f | Before | After |
| --- | --- | --- | --- |
| the whole core | 1.1 | not run | 30, 30 |
| 0.6 cores | 0.7 | 4 | 18, 20 |
| 0.45 | 0.5 | not run | 10, 11 |
| 0.35 | 0.4 | 0 | 5 |
| 0.45, with no forgeries | 0.55 | 9 | 15 |
| 0.5, with no forgeries and no filter | about 0.5 | not run | 7 |

With the sender 0.8 to 0.9 s late, 0.45 and 0.35 cores kept 5 and 1. Skips have lasted longer since, and those runs were not repeated.

| Load | Before | After |
| --- | --- | --- |
| `half_the_cpu_spoils_blocks.py`, of 30 | 2, 5 | 19, 21 |
| `peak:6 --node-cores 1`, of 30 | 0 | 12 |
| `round:4 --node-cores 1`, of 1,280 | 375 | 837 |
| `shuffled_blocks_lost.py spin=8 k=8`, of 12 | 3 | 7 |
| `pulses_shut_out_slots.py` with AVX-512: blocks lost of 8 | 5, 0, 3, 6 | 1, 1; with an earlier form of the pressure 8, 8, 3, 8 |

So the aim of 0.8 f holds from about f = 0.55. Below that, a one-core node has room for 92,000 packets, and would need 96,000 or more.

Three runs in turn on 32 idle cores, before narrowing went by the rate. The node had eight, unless the row says otherwise.

| Case | Before: blocks; p99, ms | After: blocks; p99, ms |
| --- | --- | --- |
| `lone:3` | all; 2.2, 2.2, 3.0 | all; 2.2, 3.2, 1.9 |
| `peak-flood:3` | all; 5.1, 4.2, 6.1 | all; 3.8, 6.5, 4.4 |
| The same at 256 MiB | 7, 0, 0 of 15 | all; 39, 54, 57 |
| That with a ring of 8,192 cells; of 16,384 | | all; 94, 5.6, 13.8. All; 19, 28, 70 |
| The same without rights | 15, 15, 14 | **15, 13, 14** |
| That, aimed at the tip | 7, 1, 5 | 15, 11, 13 |
| Full load and a flood, with `owners = 1` | 6, 6, 6 of 7 | 6, 6, 6 |
| `peak:4 --node-cores 1`, of 20 | not run | 6, 7, 7 |

At 256 MiB the workers matter, and the ring's size does not. So the first ring is only 4,096 cells.

## Wrong guesses

- **That the smaller of the last two rises is the safe guess.** The period after a skip begins with a backlog of cheap forgeries, and rises less. The model then overflowed at f = 0.5, and kept 0.58 f. The larger gives 0.95 f.
- **That one period shows whether the work is authentic.** After two skips only forgeries are left to read. Older work now fades by half.
- **That a round is long enough to judge.** With rounds of 50 ms, other programs' turns made a pause's backlog seem to grow. A period is now at least 150 ms.
- **That skipping is enough.** While time still earned signature checks, a node on a third of a core kept 1 block of 30, and made more checks of forgeries than it accepted fragments.
- **That a skip can end 0.4 s after its slot.** A sender that was 0.8 s late had its last packets taken for a slot's start, and the forecast went back.
- **That narrowing can always wait for 7/8.** Without the filter, the peak flood then cost 0, 2 and 1 blocks of 15, against 0, 0 and 1 before. It now narrows from a quarter at such a rate, which has not been timed.

## What it costs

- The default ring of a node without peers takes 92 MiB in place of 48, or of 6 with `owners = 1`. The sets have that much less. With the memory full of a liar's sets, a sync of 1.3 s lost two blocks in place of one. One of 0.98 s lost none in three runs, and one block in a fourth, on a machine at a load of 85.
- A node that is past its CPU keeps a backlog of up to a second, so its blocks come that late.

## What is left

A node that is past its *disk* keeps up with its port, and puts packets aside until its memory is full. It then still loses a part of each block. The rule does not count that backlog, since a liar can fill it.
