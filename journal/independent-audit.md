# The independent audit

[Auditing holes and gaps](audit-of-gaps.md) covers the checks that came after version 0.2.0.

## Problem

The simulator and the testnet use the node's own encoder, client and idea of what is right. A mistake in
any of those passes both. `audit/` was written from the documents and the `.proto` alone, without a look at
the node's source, on reed-solomon-erasure, sha2, ed25519-dalek and tonic. The node took its fragments, in
all shapes, on the first run: the wire format's page is enough to write a leader from.

## Choices

- **Record first, judge afterwards.** Consumers only write down what they get. The checker is a function of
  the record, so a unit test can doctor one: each forgery must be caught under the right name.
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
| A fresh node turned 496 packets away, 0.5 s into full load | `no-overload`, once in 269 s, on eight cores shared with the senders | Every block still completed. [Not seen](#results-at-the-first-limits) in four later runs, two of them before fec7a4a changed when packets are turned away. So those runs don't show that it is gone. |
| With a log shorter than the window, a late fragment can release a range whose bytes are next to be trimmed | a consumer 2.7 s behind got `too_old` from a 1 GiB log at full load | First hidden by longer logs in the audit, then [fixed](commit-size-and-trimming.md). The first limits are back: 4, 64 and 1,024 MiB. |
| Fetches of 40 MB blocks broke the memory limit | at 256 MiB, peaks of 508 MiB in `load-wipes` and 760 MiB in `big-blocks` | Fixed in f899198: at most 100 and 129 MiB. |
| A node that was down for longer than the window says that it has caught up without the window's oldest blocks | `big-blocks`, `complete`. It started at tip 1316 with a window from 1276, was ready 2.8 s later, and gave 1278 and 1281 as `expired` | Fixed in d88afe3, which holds the window's tail. [Confirmed](#catching-up). |
| A block that leaves the window just after such a start gets no event | `big-blocks`, `gap`. Started at tip 1300: a `gap` up to 1259, and nothing of 1260 | Not seen since d88afe3, in three runs. The one run of its parent did not show it either. |
| After a wipe, a block in the window is trimmed before older ones | `big-blocks`, `caught-up`. Slot 1332 was `too_old` at tip 1366, with a window of 40 and a log of 1.9 windows | The documented size was wrong. Live slots are logged first, so with peers the log needs about 2.7 windows, not four thirds. The node had delivered the block, and refused by name. |

## The audit's own mistakes

| Mistake | Effect | Fix |
| --- | --- | --- |
| Blocks were hashed in chain order on the thread that also planned packets | 164,000 packets/s, 158 s late, on a very busy machine | leaves hashed in parallel up to the chained root, a thread for the leaders, mimalloc: 289,000 on a busy machine, 300,651 on an idle one |
| The check of catching up followed its consumer into the next process | 19 false violations | only one connection counts |
| A consumer waited on a TCP connection to a machine that had lost power | the first 84 losses tested little; `streams-all` gave it away | it hangs up once the status shows a new process |
| The flood of a paused node was a fixed 60,000 packets | once the node had 24 sockets they held it all, and no report was due | it floods until the kernel counts drops, and holds the report against that count |
| A killed node's log could pass its limit by an eighth of the memory limit | six times the smallest log, so the check was nearly empty | twice the documented commit, and one set |
| The check of catching up read from `oldest`, which leaves out what is next to be trimmed | it could not tell that from a missing block, and failed one `cluster` and one `big-blocks` run | it asks from the window's first slot, so a trimmed block still fails |
| The leader submitted a 40 MB block in 1,300 calls | it took 2.2 s, and a fetch came before the block | 16 sets in a call |
| An `abandoned` with `seq` 0 reset the prompt consumer's place | `streams-all` failed once, though the record had every event | such events leave it alone |
| `keelway status` was polled beside `hostile` | `counted` found one packet too many, most likely the test packet of `status` | no polling |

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

## The repeat with longer logs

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

## Power losses at full load

Those losses came at a third of full load or less. The links seemed to carry 140,000 packets a second.

| Way | At the node's socket | Verdict |
| --- | --- | --- |
| Datagrams over the link | 96,000/s at most | kept for smaller blocks with lying leaders |
| Batches over TCP, sent on one by one (e889782) | 112,000/s | Removed. The limit was bytes: plain TCP gave 69 MB/s, and 143 MB/s on six connections. Full load is 365 MB/s, and each consumer 100 more. |
| Both machines make the same blocks from the seed, and ranges cross as hashes | 300,000/s | Chosen. A machine that has lost power has forgotten the last block's id, so every block builds on slot 0. |

The machines keep direct writes through a power loss, so a missing flush could not show. No setting makes the log
buffer its writes, but it does where `O_DIRECT` is refused, and `serve` can refuse it with a seccomp filter. A second
filter makes syncs do nothing. Two losses then broke `same-seq` 116,677 times, and `log-changed`, `no-skip` and
`restart`. So the test can fail.

## Results at the first limits

At 014c352, each on its own idle 8-core AMD EPYC virtual machine, seed 1. Latency is p99, with the senders on the same cores.

| Run | Packets/s | Faults | Ranges checked | Latency | Violations |
| --- | --- | --- | --- | --- | --- |
| `watch`, direct | 300,420 before a loss, at least 298,118 | 20 power losses | 1,951,983 | | none |
| `watch`, buffered | 300,461, at least 297,792 | 20 power losses | 1,955,175 | | none |
| `load` | 300,655 | 210 kills, 12 pauses | 1,651,191 | 15 ms | none |
| `hostile` | 28,365 | kills, 3 wipes, 3 rollbacks, an outage | 101,057 | 12 ms | none |
| `cluster` | 16,186 | kills, 6 wipes, 4 rollbacks, 4 partitions | 967,448 | | none |
| `load-wipes`, at 7fb5800 | 300,652 | 6 wipes, 6 rollbacks, 6 kills | 1,310,506 | 14 ms | none |
| `big-blocks` | 41,973, and most blocks through the API | 4 wipes, 4 rollbacks, 2 kills, an outage | 2,082,341 | | `complete`, twice |

007b7e3 passed 21 power losses each way too. `load` also passed at 007b7e3, 800ddd8 and f899198, with a p99 of 12 to 21 ms.
`big-blocks` failed `complete` at f899198 and 7fb5800 as well. It can pass by luck, since only every third slot has a block.

## A review of the changed checks

A second pass, again without the node's source, compared each changed check with the one at 007b7e3.

| Check | Change | Verdict |
| --- | --- | --- |
| `log-limit` | a kill may leave one commit, not an eighth of the memory limit | Stricter in every scenario. The allowance grew with the log, so it now stops at the documented 8 MiB and one set. |
| `streams-all` | events with `seq` 0 leave the consumer's place alone | Weaker in one case: a high number from before a wipe could pass for having read the new log. `log_changed` now resets it. |
| `complete` | a block that left the window during an outage need only be named | The same in every older scenario, since none kept a peer down that long. A sum overflowed for a block that was not wholly sent, which is fixed. |
| `caught-up` | it asks from the window's first slot, and again after `too_old` | Weaker in one case: after a refusal it took the second answer for the first. It now takes the first answer to any consumer. |

Both older forms of `caught-up` also took the window at the first answer, so they never looked at the blocks that slid out
while the node caught up. It now takes the window at the start.

It also failed a node for a block that had been delivered and then rightly trimmed. A longer log would have hidden the case,
and excusing every `too_old` would pass a node that never had the block. So the excuse [needs evidence](../testing/audit/README.md#caught-up)
from other consumers. If none happened to read the block from that log, the check fails.

## Catching up

These ran on the 32-core machine, at a load average of 20 to 36 that includes the audit.

| `big-blocks` | Seed | `caught-up` | `complete` | Starts with a trimmed block |
| --- | --- | --- | --- | --- |
| dc35e4f, just before the fix | 1 | 6 of 181 broken | 1 of 453 broken | 1 |
| 564c0d7 | 1 | 194 kept | 457 kept | 1 |
| 564c0d7 | 2, 3 | all kept | all kept | 0 |

The default scenarios and `cluster` passed at 564c0d7 too.

`catch-up` ran three times at 564c0d7, with four nodes and their senders on 24 cores and one disk. Other work took about a third of the
machine. Latencies are the worst peer's p99, from the call to node 0.

| Seed | The node's stake | Served after | Live after | Before any fault | While it is down | While it catches up |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 40% | 12.7 s | 16.7 s | 52 ms | 432 ms | 46 ms |
| 2 | 20% | 12.9 s | 17.3 s | 44 ms | 33 ms | 51 ms: **failed** |
| 3 | 40% | 12.6 s | 17.3 s | 70 ms | 545 ms | 32 ms |

Every block reached every node. The median while catching up was 4 to 7 ms. In the failed run nearly all of the late sets came in
the 3 s after the start. The tail is no better before any fault, so these runs can't tell the node from the machine. That needs an idle one.

A dead relay with 40% of the stake costs far more: a median of 225 ms at the two peers that depend on the tree. The likely cause
is that a few sets in a hundred then get under 32 of their 64 fragments, and each holds up its slot until repair. The 50 ms are promised from a set's
k-th position, which the audit can't see there, so it prints this and does not judge it.

## Results for 0.2.0

At 2147fc3, each once on its own idle 8-core AMD EPYC (family 26) virtual machine, seed 1. No check was broken.

| Run | Packets/s | Faults | Ranges checked | p99 | Peak, MiB |
| --- | --- | --- | --- | --- | --- |
| `watch`, direct | 300,418 before a loss | 20 power losses | 2,021,416 | | |
| `watch`, buffered | 300,521 before a loss | 20 power losses | 2,037,162 | | |
| `load` | 300,652 | 210 kills, 12 pauses | 1,647,458 | 12 ms | 126 |
| `load-wipes` | 300,651 | 6 wipes, 6 rollbacks, 6 kills | 1,332,623 | 11 ms | 92 |
| `hostile` | 28,493 | kills, 3 wipes, 3 rollbacks, an outage | 107,025 | 7 ms | 99 |
| `cluster` | 16,185 | kills, 6 wipes, 4 rollbacks, 4 partitions | 973,244 | | 76 |
| `big-blocks` | 41,979 | 4 wipes, 4 rollbacks, 2 kills, an outage | 2,074,281 | | 109 |
| `sized-log` | 41,870 | the same | 2,109,942 | | 121 |

On another such machine, `keelway testnet` kept one node at full load for 30 minutes: 4,500 of 4,500 blocks, a p99 of 1.2 ms, and no packet lost.
The peak rose from 126.5 MiB in the first five minutes to 128.2 in the last, with 48 to 50 descriptors.

`catch-up` passed seeds 1 to 3 at 2147fc3 on the idle 32-core machine. The node was live after 15.9 to 16.2 s, and its peers' p99 while it
caught up was 16 to 21 ms.

A third pass reviewed 4a7c6e6, and made two checks stricter. Of the runs above, only `sized-log` used them. The default scenarios pass with them too.

- `caught-up` was as strict as before about what a node has logged when it first serves, and covered more slots. But it excused a proven trim
  in a log of any size, and the documented size had been raised after the same failure, so nothing tested that size. The excuse now needs a shorter log.
  `big-blocks` used it at one start. `sized-log` has the documented size and no excuse.
- `streams-all` forgot a `seq` from before a wipe only when the consumer was served again. One that was refused or never answered still passed.
  Its place now counts only once the current process has served it.

One more fix followed, to fetches from silent peers. At ebe8961 all six scenarios of the table that need no second machine passed again, with the stricter checks, three
at a time on the 32-core machine beside a node at full load. `load` had a p99 of 16 ms. The power losses were not repeated; a lone node does not run that code.

## Results for 0.4.0

The last runs were of a8a0077, built with LTO, on eight cores of the 32-core machine. Other work kept its load at 29 to 126 and shared the disk.
Later commits, among them fixes to how a subscription starts, were not audited here. `catch-up` and the power losses were not run.

| Run | At a8a0077 | Earlier in the same hour, on 16 shared cores unless stated |
| --- | --- | --- |
| The seven default scenarios, `sprawl` | passed | passed |
| `long-outages` | seed 2 passed | seeds 1 to 3 passed |
| `cluster` | passed | failed `fetch` by the audit's mistake, and then passed |
| `load` | no wrong answer in 210 kills, but **failed** `latency` (p99 632 ms), `load-offered` and one `start-time`. The load was 69 to 126, and the senders up to 1 s late | a third of it passed on eight cores, with a p99 of 20 ms |
| `load-wipes` | passed. It does not judge speed, and the median was 92 ms, with over 1% of the sets missing | failed by the audit's mistake |
| `hostile` | **failed** `no-overload` once, beside two other audits | **failed** it twice at a load of 56. Half of it passed alone on eight cores |
| `big-blocks` | **failed** | **failed** at a load of 55. Half of it passed alone on eight cores |
| `sized-log` | not run | passed |

No run gave a wrong byte or a repeat.

**`hostile`.** The node turned 994 to 3,158 packets away within 0.2 s of a hoarder's slot. Every owed block completed, but a slot is not owed around an `overload`.
In the first run the sender was late, and the hoarder lost 16 and 22 of its 1,000 sets, so the packets were likely its own. The second was not traced.

**`big-blocks`.** Both times a node came back from the outage, and its prompt consumer got `too_old` at once or within 2 s. That consumer never resumes, and five more checks failed. They appear to follow from it, but `caught-up` was not shown to.
The log has 1 GiB where the manual asks for 1.4, and the leader's submissions were up to 9 s late. In the last run catching up took 10 s, and the log wrapped before the node served anyone.
Version 0.3.0 passed its one run on the same eight cores, at a load of 81 to 126. So this is **likely a regression** where CPU or disk is short, and its cause was not found.
The next step is to alternate the two versions on an idle machine, timing `SubmitFragments` and catching up, and to do the same for `load` and `load-wipes`.

### New checks, and two more mistakes

Nothing had held real nodes to the client's fill, to what a cut-off member says, to the new rules for spares, or to a client's share of the API. Each now has a check.
Version 0.3.0 fails `no-promotion`, and doctored output fails the fill's checks. `cut-off`, `cut-off-history`, `early-takeover` and `own-share` have not been seen to fail.

| Mistake | Effect | Fix |
| --- | --- | --- |
| The audit fetched the last block while its own leader, 3 s late, was still submitting it | `fetch`, once | It waits for the submissions. |
| It waited only for the prompt consumer's open slots, and stopped a node 34 s after a wipe | a slow consumer had 11 slots without an ending. A node gives `lost` only once it has run for a window's length, as 0.3.0 did | It waits for that length and 2 s. |

[The audit's README](../testing/audit/README.md#promises-that-are-not-checked-here) lists what it does not check. No test at all holds a node to keeping its blocks on busy cores, to 500,000 forgeries a second
on four cores, or to a cluster of two versions. Those rest on benchmarks and on the testnet, run by hand.

### A second reading of changed tests

| Change | Verdict |
| --- | --- |
| Five pinned seeds of catching up were dropped | Weaker. Both cases are now written out in `asking.rs`, and each fails with its planted fault. |
| Tests of forgeries start from a node whose saved checks are used up | The flood at full sockets now runs on a fresh node again too. Its bound on the queue is the queue's size, and was 6,500. A fresh node exceeds one check in 16 by design. |
| A withholder is asked 12 times in 100 s, not four; a long partition may end in `late`; no slot is given up on | The old tests were wrong once no timer may cost a block. The simulator no longer bounds requests in every run. |
| Four tests of the tip's weight were replaced, and four let time pass | Right, since the tip has no weight. No test of starvation remains, because a dear slot now gets only what is spare. |
| A lone node at 256 MiB has rows for over 120 of the largest slots, not 167 | Less than 0.3.0 had, but over the third that is promised. |
| Lower floors in the search, a slower release of backlogs, 50 kB more in a stalled queue, a larger least queue in the simulator | Each follows a deliberate change. The search's upper bounds stand. |
| The simulator excuses a hole on a node with no host that has seen one leader | Its scenarios used to avoid that case. It is a stated limit, and less than "no silent hole" says. |
| The search bounds the relay's delay only for fragments that the leader sent | Weaker, and stated as a limit. Rebuilt parity of a block that had none can wait 1.3 s for a liar, so one leader can still hurt another there. |
| The testnet's excuse for a split reads `window-behind` | The same at the default, right for other windows, and tested on both sides. |
| `conflicts` excuses a node that gave the block and then was down for longer than the window | Right. The record shows the kill 20 ms before the evidence, and beyond the window a node asks only for slots that it lacks. The excuse needs both the block and the outage. |

## Limits

- Those machines tear no 4 KiB block, and can't show a missing flush of a direct write. Only the simulator covers those.
- The promises that can't be seen from outside are listed in [the audit's README](../testing/audit/README.md).
