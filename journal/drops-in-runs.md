# Why a few dropped packets cost many blocks

## The problem

A lone node with eight cores lost 2 to 6 of 41 honest blocks among repeats and lying leaders, at 1.08 million packets a second. A model found that they went at the sockets, in bursts of twice peak load.
Two questions were left: why that costs blocks though most packets are spare, and whether it happens within peak load.

All runs here had eight cores for the node and its senders together, and other programs took up to half of those. So none is a fair test of the promise.

## The cause

A full socket takes nothing until a quarter of it has been read. So the kernel drops long runs, and a run takes nearly all copies of a few sets. One such set costs a lone node the block.

To test that, "Try dropping packets at random before a socket overflows" has a socket filter drop up to 45% at random, while the sockets are filling towards overflow.
Two nodes ran at the same time on the same two cores, one with the filter. Each got peak load's pattern in smaller blocks, beside liars' unfinished sets:

| Sets in a block | Dropped in runs; blocks of 36 | With the filter |
| --- | --- | --- |
| 400 | none; 36 | **80,000**; 36 |
| 500 | 280,000; 23 | 255,000; 36 |
| 500 | 124,000; 27 | 252,000; 35 |
| 600 | 415,000; 19 | 762,000; 33 |

So the same number of drops cost 13 blocks in runs, and none at random.
Bug [932](bugs/932-shuffled-small-sets-on-shared-cores.md)'s load, with at most 15% dropped, got 9 and 7 blocks of 12 where the other node got 6 and 4. The filtered node also had 0.2 cores more there.

## Why the filter was taken out

- It must begin before the overflow, so it drops packets that the sockets would have ridden out, as in the first row. A block that comes without parity would then be lost, where today it is kept. That trades one broken promise for another.
- If it began only after an overflow, that first run would still cost its block.
- The share that is safe to drop depends on how often each fragment comes, which repeats of old blocks can fake.

Beginning after the first overflow was [tried later](bugs/4401-overload-spoils-every-block.md), and lost to fewer and longer runs.

## Within peak load

These ran `peak_load_beside_liars.py` or its first draft. A third of the leaders sent sets that lack a fragment or two.

| Load | The node's cores | Honest blocks |
| --- | --- | --- |
| Half of peak load, with lying 32:32 sets; the same with 200,000 repeats a second | four, shared | all; all |
| The same with lying 4:4 sets, five runs | four, shared | all in four. One lost 3 of 32, and its senders were 165 ms late |
| Peak load's 40 MB blocks heard once, with lying 32:32, 8:8 or 4:4 sets | four, shared | all, in each |
| The same, with lying 8:8 sets in bursts of 550,000 packets a second | eight, shared with the senders too | all, in one run |
| About a million packets a second without liars, four runs | eight, shared with the senders too | all in the one quiet run. The others lost 16 to 31 of 36 |
| The same with liars, ten runs | the same | each lost 3 to 20 of 24 |

In the last two rows the node got only 1.8 to 3.3 cores. In the four of those runs that were traced, two to seven of its threads waited for a core whenever the sockets overflowed. Profiles showed no cost of the liars that stands out.
But two losing runs with liars had two idle cores on average, and were not traced. Their senders were over 100 ms late, so we guess at a short burst of other work.

Later, the node had four quiet cores with AVX-512 to itself, and got half of peak load: `cores=4 sets=649 copies=2.4 lies=75000 bogus=25000`.
It kept all 32 blocks and its sockets dropped nothing, in one run beside lying 32:32 sets on 1.6 cores, and in two beside 4:4 sets on 2.4.

So no loss was shown on a node that has its cores. The whole load needs 16 quiet cores.
