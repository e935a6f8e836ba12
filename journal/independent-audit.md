# The independent audit

## Problem

The simulator and the testnet use the node's own encoder, client and idea of what is right. A mistake in
any of those passes both. `audit/` was written from the documents and the `.proto` alone, without a look at
the node's source, on reed-solomon-erasure, sha2, ed25519-dalek and tonic. The node took its fragments, in
all shapes, on the first run: the wire format's page is enough to write a leader from.

## Choices

- **Record first, judge afterwards.** Consumers only write down what they get. The checker is a function of
  the record, so a unit test can doctor one: 39 forgeries, each caught under the right name.
- **Count every check.** A scenario fails if a check that it exists for never ran.
- **What is owed.** A lone node can't get back what it missed, so a slot is owed only if the node was left
  alone and reported no overload. In a cluster node 0 keeps its disk, and all that it delivered is owed to
  every node. Sending blocks again until they complete would have hidden faults in repair.
- **One `forward-to` port for each process**, so "at most once in a run" needs no guess about timing.
- **The record of a power loss stays on another machine.** Syncing it on the same one would flush the
  node's writes too.

## What it found

| Finding | How it showed | Outcome |
| --- | --- | --- |
| After a rollback of a wrapped log, a consumer that had read everything got `too_old` | both the first `hostile` and the first `cluster` run; at #11,319, told that the oldest was #5,555 | Fixed. The guess from outside, skipped slots, was wrong: the cursor read again from the oldest segment and raced its trim. |
| A fresh node turned 496 packets away, 0.5 s into full load | `no-overload`, once in 269 s, on eight cores shared with the senders | Open. Every block still completed. The senders' own start may be the cause. |
| With a log shorter than the window, a late fragment can release a range whose bytes are next to be trimmed | a consumer 2.7 s behind got `too_old` from a 1 GiB log at full load | First hidden by longer logs in the audit, then [fixed](commit-size-and-trimming.md). |

## The audit's own mistakes

| Mistake | Effect | Fix |
| --- | --- | --- |
| Blocks were hashed in chain order on the thread that also planned packets | 164,000 packets/s, 158 s late, on a very busy machine | leaves hashed in parallel up to the chained root, a thread for the leaders, mimalloc: 289,000 on a busy machine, 300,651 on an idle one |
| The check of catching up followed its consumer into the next process | 19 false violations | only one connection counts |
| A consumer waited on a TCP connection to a machine that had lost power | the first 84 losses tested little; `streams-all` gave it away | it hangs up once the status shows a new process |
| The flood of a paused node was a fixed 60,000 packets | once the node had 24 sockets they held it all, and no report was due | it floods until the kernel counts drops, and holds the report against that count |

## Results

At commit 6c98250. "Idle" is an 8-core AMD EPYC virtual machine that ran only the audit and the node.
"Busy" is a 32-core machine with a load average of 40 to 75.

| Run | Machine | Offered, packets/s | Faults | Ranges checked | Violations |
| --- | --- | --- | --- | --- | --- |
| `load`, 3 GiB log | idle | 300,651 for 269 s | 210 kills, 12 pauses | 1,606,321 | the one overload above |
| `hostile` | idle | 28,388 | kills, 3 wipes, 3 rollbacks, an outage | 113,192 | none |
| `hostile` | busy | 28,501 | the same | | `latency`: p99 92 ms |
| `cluster` | busy | 16,204, and three blocks in four through the API | kills, 6 wipes, 4 rollbacks, 6 partitions | | none |
| `watch`, three pairs of machines | 4-core nodes | 95,865, 64,121 and 24,506 | 28 power losses each | 480,041 | none |

At 4fbb093 and a load average of 55 to 100, `cluster` passed with a second seed. `hostile` kept every promise
about content, but missed `latency` (p99 963 ms) and `no-overload`, and `load` was stopped unfinished after 460 s.
The checks of speed need free cores.

| Delivery on the idle machine, with backlog readers beside it | p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| full load | 1.5 ms | 42 ms | 311 ms |
| all shapes, a tenth of the sets without parity | 5.4 ms | 26 ms | 38 ms |

At full load the senders took half of that machine, and the consumer was often over 20 ms behind the log's
own timestamps. So these figures are bounds on the node's latency, not measurements of it. The slowest of 208
starts took 263 ms, and the peak resident size was 178 MiB.

## The repeat on the last code

At 58a606c, on the 32-core machine, `hostile` and `cluster` passed and `load` failed. It shared a disk with them and with a second node
at full load. Its backlog readers got 15 MB/s between them, and the prompt consumer fell 28 s behind and out of the log. On a quiet disk
seven readers got 560 MB/s, but read 2.4 times what they delivered, since they push out each other's chunks. That is not fixed.
Eight live starts also lost a slot to trimming, which is.

At 6a08172, with the same scenarios, limits and seed:

| Run | Machine | Offered, packets/s | Faults | Ranges checked | Violations |
| --- | --- | --- | --- | --- | --- |
| `load` | idle | 300,651 for 273 s | 210 kills, 12 pauses | 1,734,765 | `no-overload`, once |
| `hostile` | idle | 28,430 | kills, 3 wipes, 3 rollbacks, an outage | 120,600 | none |
| `cluster` | 8 cores of the large one | 16,196 | kills, 6 wipes, 4 rollbacks, 4 partitions | | none |
| `watch`, three pairs of machines | 4-core nodes | 96,045, 64,310 and 24,531 | 28 power losses each | 539,161 | none |

So `load` still fails. As before, the fresh node turned packets away half a second into the load, 688 this time, and every owed block
completed. In the first 0.2 s it logged under half of the sets sent, and its queue of 8,192 put-off packets is the likely place where they
were lost. Whether the senders' start took its cores, or the first segments were slow, is not known. Next would be a trace of that half second.

## Limits

- The links between machines carried about 140,000 packets/s, so the power losses were not at full load.
- Those machines drop unsynced buffered writes at a power loss, but keep direct writes and tear no 4 KiB
  block. The log writes directly, so they could not show a missing flush. Only the simulator covers that.
- The promises that can't be seen from outside are listed in [the audit's README](../audit/README.md).
