# The seeded simulator

## The problem

The faults that matter are rare orders of events: a kill between a write and its sync, then a power cut after the
restart; a rollback while a consumer is in the middle of a slot. Real processes reach a few hundred such orders an
hour. The simulator reaches several runs a second on each core, with some thirty faults in each.

## Decisions

**Production code only.** It drives the real workers, owner, sequencer, log, subscriptions, relay routes, repairer, server, fetch by id, History and the client's fill.
Only the disk, the clock and the wires are fakes. Threads, sockets, TLS and the relay's queues are therefore outside it, and are
left to the node's tests, the testnet and the audit.

**Each run has only some kinds of fault.** With all twenty on, a wipe soon erases whatever a rare fault had set up.

**The log is checked apart from the consumers.** A cursor filters out repeats, so a log that delivered a set twice would
look right to every consumer.

**It counts what it reached.** The quick test fails if no run got as far as, say, a drop under pressure.

**The disk promises no more than the system calls do.** A durable write saves only its own bytes, and a power loss can undo
a cut. A kinder disk hid a [planted fault](planted-faults.md).

**Checks state the documented figures again.** Expiry and readiness are judged from the simulator's own record of the
clock and of the calls on the wire. With the product's constants, a change to one would pass.

**Costly runs are rare, and small.** About one run in three is a cluster of 2 to 9 nodes. Up to a third of them withhold, claim what they lack, forge, echo,
answer slowly or stay silent. Of those without an outage, one in six has 10 to 28 nodes, one a partition of 30 s, and one a window or log that may be too short for repair, where
no block need complete. Leaders' floods are cut to 16 sets, which fills the smallest memory limit. The tree's second layer starts at 200
nodes, and the limit on a peer's requests is in the TLS server, so both are left to other tests.

## What it found

Until it was made to [park slots](#parking), nothing in the product; the core's own tests came first, and it was reading and real processes that found the
later bugs. Every failure was in the simulator's own assumptions. The first four mends below were checked by another model,
which had not written them. The first batch of 100,000 seeds, at 59e4115, took 123 core-minutes and caused 3.5 million faults.
A second, with the wider faults, on the product of dc388a1, took 102 core-minutes and had no failure. With parking, seeds 0 to 99,999 passed
at 2147fc3, and again with the tightened checks at ebe8961, in 111 core-minutes.

| Failure | Cause |
| --- | --- |
| 12 of 100 seeds: blocks without parity never completed | First guess: timers ran only every 25 ms. Fixing that changed nothing. The model called the node saturated whenever a commit was due, on a healthy disk too. |
| 7 of 12,000: a full disk at a clean stop | Room was freed only in the step after the stop. |
| 2 of 12,000: a consumer lacked a block that its node had | It had given up on a rotten log, and subscribed live after the node had caught up. |
| 4 of 100,000: a consumer was told that its log had changed | A bit had rotted in the last commit before a crash, which can't be told from a torn tail. The model allowed for the loss when the bit flipped, not at the restart that discards the commit. |
| 2 of 12,000: a node was not ready 20 s after the last block | A slow peer alone held blocks, and gave one set every 1.8 s. The spec has the node wait for such a peer. It may now stay unready only while it is being fed, and must be ready once that peer stops. |

The review found one mend too loose: after one injected sync failure, any I/O error was excused for the rest of the run.

## Parking

Parking has since been removed.

A run has far fewer sets in a slot than the reserve of 1,366. So one run in three gets a reserve of 1 or 3 sets, and 0 to 200 spare ones. Clusters
with a short window are left out: catching up holds their tail, and with so little spare room held slots expire, as documented. Parking of held slots is
left to the ledger's tests. At first 29 of 3,000 seeds failed. The rarer failures below came out of 40,000 seeds, and of 32,000 in which every run parked and half were clusters.

| Fault in the product | Mend |
| --- | --- |
| Repair blamed a peer for an answer that a parked slot had turned away, until the peer's tries were used up. | It asks again when the slot has resumed. |
| An ended slot that was closed for room took no proof. | It is parked. |
| A jump of the clock made every slot a held one, and some expired. | Held slots use the reserves that the window leaves free. |
| A node turned ready with all of a block's sets logged, before the parked slot had delivered them. | The block is owed until the slot resumes. |
| Slots with the fewest turns went first, so one that had had three waited through up to three turns of every other. | The one that has waited longest goes first. |
| Slots pushed each other out for ever. | [Owners keep some fragments](memory-and-drops.md#parking-and-repair). |

| False assumption in the simulator | Mend |
| --- | --- |
| Only expiry ends a slot at a tick. A resumption can complete one. | Expiry is judged for every slot that a tick ends, unless it resumed and is not closed. |
| One replay completes a lone node's blocks. | A slot that resumed during the last replay, or waits to, is replayed again, as repair would. |
| Sets open and drop only while packets are fed. | The order of drops is also checked after the fragments that waited. |
| A sync that fails in the background costs no time after the storm. It kept a node down into the calm. | The storm's end ends that downtime, as it does any other. |
| The calm has no pressure. Repair of floods made a leader's node drop its own block's set, as the oldest. | If one of its sets is in no honest node's log, it is submitted again, and is still owed. |
| Only a slow peer gives a block away late. One that echoes did, 1.1 s before the verdict. | If a block first reaches an honest node in the last 10 s, echoing stops and the run goes on for 10 s. All other slots are judged first. |

A review found four of these too loose at first, and the table has them as narrowed. With expiry judged only for closed slots, a planted early
abandonment failed 13 of 100 seeds instead of 57.

The review also tried a stricter rule: while a slow peer still runs, every honest node, ready or not, must within 20 s have the calm's blocks and all that a ready
honest node has. Three of some 7,800 clusters broke it. In seeds 38218 and 45138 the slow peer kept nodes catching up. In 41048 a block of the storm took over 20 s
to spread from one honest node of six. The spec sets no such time, so those blocks are due only once slow peers have stopped.

## Gaps and outages

[Late blocks](#late-blocks) supersedes what this section says of searches, of half a window and of two leaders.

Version 0.2.0 passed 100,000 seeds and still left blocks out of a stream without a word. The simulator ignored `gap` events, no fault
outlasted 12 slots, and every fourth block named a parent from before the run, so there was no ancestry to check.

**Two rules, in the one stream checker.** The simulator had its own copy of the stream's rules. It now uses the testnet's, and keeps only what needs signed
blocks or the disk's history.

- A gap is false if it reaches the chain's true tip, names a slot of which that consumer has ranges or an ending, or is followed by such events.
  It may name skipped slots, as a node can't know that they were.
- A hole is a true ancestor of a delivered block, from the consumer's start on, with no ending and no gap once two windows have passed. Ancestry
  comes from what the leaders signed, not from what the node saw. With forks, a missed parent's own parent can lie below slots that the node has.

Neither rule stops a node from calling every outage a gap. So in half of the outage runs only the nodes that are hit have other faults, none of which loses data, and then
each honest block that an untouched peer holds must arrive as a block. With faults on every node, "some peer still held it" can't be judged without a copy of the product's logic.

**Short windows make long outages cheap.** One run in four has a window of 16 or 24 slots and an outage of up to four windows: a stop, a kill, a pause, a wipe,
a partition with both sides leading, a silent host or a halted chain. In half of all runs leaders skip slots, fork and name parents that never were.

On the core, stream and repair of 0.2.0 (at 08eabf0, with `KEELWAY_SIM_GAPS=1`, the switch that kept these checks off until the node passed them), 1,251 of seeds 0 to 1,999 failed:

| First broken rule | Seeds | For example |
| --- | --- | --- |
| a gap over slots that are still to come | 537 | 10, 14, 30 |
| a silent hole | 480 | 0, 1, 7 |
| a gap over a slot that the consumer had, whole or in part | 152 | 37, 600 |
| an outage not filled from peers | 46 | 64, 105 |
| a slot delivered or abandoned after its gap | 36 | 4, 259 |

The redesign first failed 617 of 2,000 seeds, nearly all for the consumer's own gaps, which had not landed yet. After that, batches of 3,000 to 30,000 found these:

| Fault in the product | How often | Mend |
| --- | --- | --- |
| A block's abandoned ancestors had been closed, and their links with them, so a short hole below passed for skipped. | 11 of 6,000 | The parent of each unsound slot is kept. |
| A consumer had a block whose parent was missing. Its log was wiped, and the new one never saw that block. | 4 of 6,000 | The cursor names such parents itself. |
| A peer that withheld an old slot was asked again at each survey. | 2 of 6,000 | An empty answer uses up a try. |
| A checkpoint kept a link that was known only from unlogged fragments. After a crash the slot passed for skipped. | 2 of 12,000 | A link counts only while its slot is accounted for. |
| A cursor looked for a lost block's parent only in the slot just below. A first mend took the highest hole, and failed when that was another fork's block still on its way. | 2 of 12,000, then 1 of 30,000 | All holes within 32 slots are suspect. |
| After a partition, distant peers were dropped for the next candidate before they could answer, and the search never ended. | 1 of 12,000 | Each gets 2 s. |
| Below a wide hole under an abandoned slot, narrow holes passed for skipped. | 1 of 20,000 | They are part of the gap. |
| The owner kept for good a set that it opened just before its slot became a gap. | 1 of 30,000 | The sequencer closes the slot again. |

| False assumption in the simulator | Mend |
| --- | --- |
| A block that a peer holds at the end was there to be had. A replay can bring it after the node has searched. | It is owed if a peer had it within half a window. |
| A node that was down from the first slot has had an outage. It is new. | Blocks are owed from its first logged set on. |
| The chain may stop with any leader. One leader's word moves no gap, by design. | The last two blocks have different leaders. |
| Two windows are enough to give up. A node waits 60 s for a slot's leader. | The verdict waits up to 180 s more, while anything is open. |
| A gap never names the current slot. A tiny log can end it and trim it before the consumer reads. | It may name slots that the log has ended. |
| A peer's first offer binds for good. One at the window's tail can lapse. | It lapses when the peer is called again, or answers that it is gone. |

## Two versions with two parents

This case was at first left out, as one that no rule can get right: below such a slot a hole of up to 12 slots passed for skipped, since a gap there lets a liar turn skipped slots into gaps.
That weighed the two errors wrongly. A gap may name skipped slots, and a liar can already cause one by naming a skipped parent. A hidden block breaks the promise. And a node that holds only one version
can't tell a liar who signed two from a child who named a false id. So the gap wins.

A link is now a slot and an id. Only the block with that id settles it, and under anything else all holes down to 32 seen slots in a row are a gap. That replaced two kinds of link and the 12-slot rule.
It is also more exact in one case: a rival of the version that was built on causes no gap. Either block may be closed before the other comes, so a missed parent keeps the ids named for it, and the newest 256 closed
blocks with a hole under them keep theirs. Taking every closed parent for unknown needs no state, but each filled outage would then end in a gap of skipped slots. That option was only reasoned about.

In the simulator, two of three split blocks now name two parents, and a lone node may get only the version that nobody builds on. Without the mend, 1 of seeds 0 to 1,999 had a silent hole (1217).

A review found two checks weaker than those of 0.2.0. Expiry was not judged once a log had wrapped. Now only slots that began in its oldest quarter are excused. And a peer was held only to the slots that the node chose to
poll. Now it is held to what it had of the chain's true window. That failed 6 of 1,500 seeds, of which a mend for stale tips that was already under way cured four.

| Fault in the product | Found by | Mend |
| --- | --- | --- |
| A block came under the floor, which fell only at the next tick. Its consumer was told that the slot was lost, or that the next ones were a gap. | 4 of 30,000 | The floor falls before the slot's first record. |
| A gap left out a slot that was known only from unlogged fragments. After a crash it passed for skipped. | Reading | One of its claims is logged with the gap. |
| A peer's newest block had a conflict and was offered without its id, so a node did not learn that its tip was stale. | 1 of 1,500 | Peers name their newest undisputed block. |
| A restored tip's age was read once, perhaps from a slow clock. | 1 of 1,500 | It is read at each tick. |
| A peer that withheld or forged a slot at the window's tail was excused as having trimmed it, and counted for catching up. | 2 of 50,000 | What it owes is never excused. |
| When a stale tip caught up, a peer was asked afresh, and what it had first offered was no longer owed. | 3 of 20,000 | The new answer adds to that. |
| A slow disk logged the host's last tip late, with the time of logging. After a restart under a silent host, the window ended short of the chain. | 2 of 10,000 | The record has the time at which the host set it. |

## Late blocks

Version 0.3.0 passed nearly all of 100,000 seeds and still lost blocks that live peers held. The checks had been eased until they agreed with it: a block was owed only if a peer
had it within half a window, every run ended with two leaders, and a search got 180 s. History, fetches and the fill did not run at all.

**What is owed comes from the disks.** A block is *kept* if some honest node's log has every set of it, by the simulator's own record of commits and trims. Each kept block without a conflict
must reach every honest node and each of its consumers, as `block` or `late`, within 28 s of the calm: the contract's 25 s, and 3 s for the transfer. That holds in every cluster, whatever its faults.
The limits are the contract's own. A node is owed nothing from before its log began or its host's root, and nothing once its log is half full. Each `late` is fetched from the log and compared with what the leader signed.

Half a window is still in the code, but it now decides only whether a block must come as ranges.

**Two new outages make endings wrong.** With a *lone holder*, one side of a partition leads, the whole chain builds on its blocks, and the other side gets at most their first sets, for two windows or more.
A *slow link* carries 1 to 100 kB a second on each connection, and loses nine datagrams in ten.

**Async code runs without a runtime.** History is a future over a trait, and the fetch and the fill do no I/O. The simulator polls each task once a step, and a request is a link of its own.
A paused tokio runtime was the first plan. It would have needed the TLS service made generic, and its `select!` is random. What is left outside is the node's glue: sockets, the pool, and the filter for unscheduled slots.

| Call | Is held to |
| --- | --- |
| History, at random in the storm and from every fill | exact blocks, each once; every true ancestor in the range given or named first; no gap while the node reaches no peer |
| History and fetches by id, from one node in the calm | every block that a ready honest node serves. Versions of a slot with a conflict are owed only where all peers are asked, which is up to nine nodes |
| A fill, which each hang-up resumes from its cursor alone | the stream's rules; a block at most once and from index 0; no `late` left whose block is in the log; no event held for over 1 s without a block |

**A seed keeps its faults.** Faults shared their random draws with packet batches, so any change to the product gave a seed other faults. Seven pinned seeds had thus stopped being their cases.
Faults now have their own draws, and `cases.rs` writes a case out. The cases for a withholder's offer and for a peer that is asked afresh were not written out, and only the random runs look for them.

### The two seeds that 0.3.0 failed

| Seed | Cause | Verdict |
| --- | --- | --- |
| 45353 | A node restarted under a silent host, and its first poll ended one slot short of the chain. That slot had a conflict, and peers named only their newest undisputed block. The node turned ready without the proof | The product was wrong, and is mended |
| 98709 | A spare segment's sync failed in the storm. The lone node next committed three slots later, in the calm, stopped as it must, and lost the slot that it was being sent | The check was wrong: no fault may act in the calm. The storm's end now restarts such a node. A crash in the background is the same, as seed 331 showed |

Both cases fail without their mends.

### What the new checks found

With the strict check on the product of 0.3.0, 17 of seeds 0 to 999 failed, before lone holders were made common. With the fetch of late blocks planted out, 7 of the first 50 fail, and with `late` withheld from a consumer, 12.
Four planted faults that other tests catch got past seeds 0 to 199: a resumed fill that skips an old parent, History trusting the first block after a hole, a late block that names no parent,
and slots that end while they are being fetched. The blocks here are too small, and the forks too short, for the quick batch to reach those.

| Fault in the product | How often | Mend |
| --- | --- | --- |
| A fill that resumed within a block fetched blocks that it had given, and held live events meanwhile | 13 of 2,500 | Only a block that it gives renews the hold |
| A member that was cut off from its start ended its owed slots at its first contact | 2 of 2,000 | No timer runs before that |
| A peer that listed its blocks and then went silent cost History 20 s for each missing parent | 1 of 2,500 | It costs that once in a call |
| A fill took a long hole for skipped, and a later block named a parent in it | 1 of 3,000 | It passes on every slot that gave no block |
| A partner offered an ended slot with only a `parent_root` proof. That is never asked for, but stayed owed, so the node was catching up for ever | 1 of 12,000 | What is not asked for is not owed |
| A gap stopped at a floor whose own slot was seen, and the ancestors under it were never named once the floor fell | 1 of 12,000 | The slot under the floor is owed whenever the holes reach it |
| A node that had ended a lying slot in a partition never got its proof. The audit and the testnet found it first | 9 of 200, once it was checked | Repair brings the proofs of ended slots |

**One easing is left, for about one seed in 3,000.** A node with no host, whose log has the slots of one leader only, names no missed parent. For a short time the product let one leader do after a window's wait,
but then a liar and a fast clock could make a gap of slots that were still to come. The contract forbids that, and also wants an owed slot ended in time, and no node can do both here. The gap waits
for a second leader, which on a real chain is the next. Only the check for silent holes is skipped, and only for such a node. Its blocks are still owed.

**A begun slot does not wait for that leader.** In seeds 2703, 18019, 26294 and 45779 such a node had a new log, and a consumer had begun a slot on the old one. The slot stayed open for good, because
one bound, `lost_below`, ended both a consumer's missing parents and its begun slots. The product was wrong: a gap can be false, but `abandoned` can't, and the log's own slots expire there by their timers.
Begun slots now also end below `abandon_below`, which needs a later slot from any leader, and a clock that has not jumped for a window's length. Raising `lost_below` itself would have been less code,
but a liar and a fast clock could then make a gap of a parent that is still to come. The check is unchanged.

| False assumption in the simulator | Mend |
| --- | --- |
| A peer holds a block from when it logs it. One that is catching up serves nobody, and with under three honest peers that answer, that takes 30 s | It holds the block from when it is ready, and repair's time starts then |
| A log begins at the true tip of its first start. An empty one that meets a wrong clock can't know that | It then begins at its lowest set |
| A fill of trimmed slots is done in 28 s. History's time has no bound | It is owed by the end of the run |
| A block that a peer has just before a partition crosses it as ranges | Only if it had three slots to spread |
| A holder's time can be told by the tip. A halted chain made a block that came 17 s late look timely | It goes by the true clock |
| Every `late` can be fetched. A fill may pass on one from a log that has since been wiped | That one is excused if the present log never had the block |
| A window of 150 slots keeps the whole run. After 30 s of catching up, twice over, it does not | A slot that has left the window and is older than the node's log is not owed in such a cluster |
| No consumer has a slot open once two windows have passed. A fill that has just hung up within a block does | A fill gets 28 s more |
| The record knows whether the current slot has ended, which a live start's gap may then name. Rot resets that record | After rot, a consumer's own gap may name the current slot |
| A queue of reports of 128 KiB takes any honest block. A node's least is 8 MiB | 512 KiB |

## The node's own loops

The simulator had a driver of its own, which applied every report at once, ticked 16 times a slot and never let a queue fill. It now calls the step functions of the node's threads,
with one to five workers in a seeded order. A slow disk is a ledger that gets no step. In 1,000 seeds that gave 197 `overload` events, and no new failure.

The first version of the new window had the expiry check read the node's own tip, which made it agree with any tip. It is again worked out from the clock, the host and the true chain.

## Repair tests

The repair tests run on the same nodes. They had a model in which a fragment was only a set's name. That made a 3 GB catch-up cheap, and the real one can afford 240 MB. A first
port with three peers and steps of 25 ms missed the old rate of 150 MB/s (160 MB in 1.2 s): the allowance is for each peer, and each step adds to the round trip. With four peers and
5 ms steps, 80 MB take 465 ms at 70 ms one way.

## Version 0.5.0

Of seeds 0 to 99,999, 19 failed at 8faadc0: see [the last seeds](last-seeds-of-0.5.0.md). At 99bbbe8, 99,999 passed and 20967 failed, in 415 core-minutes.
190e001 then changed when a slot's timer starts. After it, at c57274a, only seeds 0 to 2,999 and the other 18 that had failed were run. They passed.

## Five seeds beyond 8,000

Five seeds of a longer run failed at 369beb4. In each the fault was the simulator's, and the node's behaviour is unchanged. All five also pass at 369beb4 with only
these changes, so none passes by a change of timing.

| Seed | What happened | Why the node is right | The check now |
| --- | --- | --- | --- |
| 54120 | A consumer with `gap_if_too_old` got event 3 after event 1. A full disk had trimmed event 2, a `restart`. | No slot was lost, so there is none for a `gap` to name. The manual says that such a consumer is not told of other trimmed events. The check allowed a skip only after a `gap`. | It passes over only events that the log has trimmed, and only for such a consumer. |
| 51256, 57008 | A set outlasted a younger one. It had k positions, and waited for recovery. | §5 drops the oldest *incomplete* sets. The check went by the sequencer, whose count of positions was older than the owner's. | It asks the owner whether the set has k positions. |
| 25092 | A node turned ready without block 1018. The slot had expired, and the true window began at 1022. The node had polled for it behind a stale tip. | §7 owes the window. The check excused a slot that had ended only if it was closed too, and an expired slot reads as open until then. | It also excuses a slot that has ended and lay below the true window at the start. |
| 14108 | A leader's node refused its host's block in the calm. Sets that the host had left unfinished in the storm held 95% of its 512 KiB. | §5 allows that with under a quarter free, and the real call answers `partly_taken`. The simulated host never heard that answer. | The host submits the block again in each slot after the chain's end, while it is refused with under a quarter free. The block must still come as ranges. |

Two first guesses were wrong: that 54120 stepped over damage, and that slot 1018 was open.

One lead is left from 25092. `Partner::settle` drops the debt for a slot that has ended, and repair counts an expired slot as ended once it has left the window.
So a node might turn ready before the block of an expired slot that was still in the true window when it asked. That block would come as `late`. The check still
fails on that, and no seed has shown it.

## What it missed

- A block could complete ahead of evidence that came in the same batch. The simulator's lies each break one rule, and it does not
  know when evidence arrived. A brute-force oracle in review found 31 wrong cases in 1,074.
- Trimming could overtake a consumer that was rereading a rolled-back log, which was then refused as too old. In the simulator a
  read and a trim never overlap. The audit of real processes found it.
