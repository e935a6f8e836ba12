# 81: full load with a delay of its own on each packet loses blocks of 8:8 sets

Status: fixed

Found by a model testing full load. With 0 to 100 ms of jitter on every packet, a lone node on four cores got 1 to 6 of 12 blocks, and 32:32 sets missed 50 ms. The script is `jitter_loses_blocks.py`.

**Cause.** Three things, of which the first two use up the CPU and the third turns that into loss.

1. A set's packets come over 2 ms apart, so each one made its set go quiet again. That queued a report, woke the ledger, and often made a claim with two copied fragments, all under the owner's lock.
2. Each set's first packet waits in the unverified queue. Finding it again went through the whole queue one id at a time, under the lock. The longer the queue, the dearer the search.
3. Once the workers were behind, honest slots were refused new sets, and the unverified queue overflowed.

**Fix.** A set that has been quiet before is reported only after 16 ms of quiet, which is still before repair asks. The search compares 128 ids at once. Nothing is discarded while there is memory: see [putting packets aside](../putting-packets-aside.md).

**Wrong guess.** We expected one hot spot under the lock, as the find suggested. A profile with one worker was flat: no function of the owner took 2%. We also expected fewer workers to help, since a worker that loses its core
holds the lock. With 2, 3 and 6 workers, half of the load gave a p99 of 14, 14 and 12 ms.

**Tests.** `a_set_whose_packets_come_far_apart_is_not_reported_for_each` and `workers_that_are_short_of_time_lose_no_packet_of_small_sets_with_jitter`. Each failed with its planted fault.

**Runs.** On an idle machine with AVX2, which has no crowded lock, 0.5.0 passes the script as it is. With 4:4 sets it showed the fault. Three runs of each, in turn, with the node on four cores:

| Sets | 0.5.0 | Fixed |
| --- | --- | --- |
| 4:4, 8 blocks | 8, 5 and 8 blocks; p99 65 ms, lost, 22 ms; 2.8 to 3.3 cores | all blocks; p99 10, 16 and 29 ms; 2.6 to 2.9 cores |
| 8:8, with only the first part of the fix | all blocks; 16, 11 and 10 ms | all blocks; 14, 6 and 6 ms |
| 32:32, likewise | all blocks; 5, 5 and 5 ms | all blocks; 6, 4 and 5 ms |

The machine on which it was found was never idle, so the script was not confirmed there. On its starved cores both versions lose blocks.

At 334d3c5, the script as it is gave every block at 14, 18 and 11 ms on the idle machine, and 0.5.0 at 15, 8 and 20.
