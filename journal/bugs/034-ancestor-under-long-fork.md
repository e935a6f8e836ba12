# 34: an ancestor under a long fork gets no event

Status: limit

It was a known limit of 0.5.0, and a model showed it on real nodes.

**Trigger.** The node misses a block and its child, with a fork of 32 or more slots in a row between them.

**How it showed.** The older of the two gets no event.

**Cause, by reading.** A run of 32 seen slots is taken as proof that no unknown ancestor lies under it.

**Why the node can't do better cheaply.** Without the missing block, its parent is unknown, and may be any of the 65,535 slots below it. The node sees the same packets if the fork is the chain and the hole under it was skipped.
So the only rule that names the ancestor names every skipped slot of that stretch, whenever one block is missed.

**What was tried.** That rule, by letting the search for holes go down 65,535 slots. Four tests of the ledger then failed, among them `a_missed_parent_is_a_gap_and_a_skipped_slot_is_not`.
By arithmetic, with one leader in twenty absent, one missed block would give about 800 gaps, and a fill would [read up to 64 blocks for each](213-fill-starves-behind-skipped-slots.md). That is worse than the bug, so it was not kept. A longer run than 32 only moves the limit.

**A second try** went down that far only when a gap is logged, so that ids and debts are kept as before. It is the commit "Try naming every hole in reach of a missing block", which the next one takes back.
The script passed. Then a real node led 1,620 slots with every fortieth skipped, a consumer started `live`, and one block was missed 45 slots later:

| Rule | Gaps that the consumer got | The lowest named slot |
| --- | --- | --- |
| Stop at 32 seen slots | 1 | the missed one |
| Name every hole in reach | 42 | 1,630 slots before its start |

Three tests of the ledger failed, since each tells a skipped slot from a missed one. One run of each. On a full stretch that rate gives 1,600 gaps, which any leader can cause with a false parent.
By reading, they would push true gaps out of the 96 runs that a cursor and a fill remember, and a fill would then stop asking for real blocks. The bug costs no block: if any peer has the ancestor, the sweep fetches it.

**A third try** left the log alone. Before each logged gap, the subscription named the holes below it that the cursor still remembers. So no gap lay before the consumer's start, one missed block gave at most 95, and no test of the ledger was touched.
It is the commit "Try naming a consumer's remembered holes before each gap", which the next one takes back. The script passed, and so did the 112 tests of subscriptions.
Then a chain of 950 slots, with nearly a third skipped, had three blocks missed, and the consumer moved to a log that had them:

| Rule | Gaps that the consumer got | Missed blocks that came as a plain `late` |
| --- | --- | --- |
| Stop at 32 seen slots | 3 | all 3 |
| Name the remembered holes | 264 | 2 |

The skipped slots had pushed the oldest true gap out of the cursor, and a fill leaves such a slot alone. So the try costs real blocks in ordinary use. It did not end the bug either: with 400 slots before the first missed block, the holes below slot 96 were forgotten, and got no event.

**A fourth try** names every hole under a block that passes over a slot, a window later, whether or not any block is missed. It is the one rule that needs no memory of old holes, and so reaches any depth.
It is the commit "Try naming every skipped slot", which the next one takes back. The script passed. Then a real node missed one block, a sound chain skipped 111 slots, and the consumer moved to a node that had the block:

| Rule | Gaps | The missed block came as | Repeats with `maybe_had` |
| --- | --- | --- | --- |
| Stop at 32 seen slots | 1 | `late` | 2 |
| Name every skipped slot | 112 | `late` with `maybe_had`, which a fill leaves alone | 19 |

One run of each. Ten tests of the ledger failed. A cursor could forget first the gaps that its chain links across, but the ancestor of this bug is just such a one, since the fork links across it. And a skipped slot would get the same event as a missed one on every chain.

**Why every rule has that cost.** A missed ancestor under a fork and a slot that the chain skipped give a node the same packets, and its peers the same answers. So a rule that names the first names the second, and both get the same event.
Each missing block's parent is unknown in turn, so that holds for every hole back to the consumer's start, and a bounded cursor has to forget some of those gaps.

**Why a new kind of event would not end it either.** It could name a slot without making cursors and fills remember it, but the node must still choose when to name a hole:

- *Before any block is missed.* Then every skipped slot of a sound chain is named, and no consumer can tell a skipped slot from a missed one. The same sentence of the contract promises that it can.
- *Once a block is missed.* Its unseen ancestors may lie in any hole since the consumer's start, so all of those must be named, and no delivered slot may be. Over n slots that takes n bits. The cursor and the log are bounded and n is not, so two chains with different holes leave the same state, and one of them gets a wrong answer.

So no design keeps all of that promise. A rule can only choose how deep it looks.

| Not built | Why |
| --- | --- |
| Go down to the host's root | It does nothing for a node without a host. Just after `SetRoot`, another slot's gap could name holes that are promised as ranges. |
| The subscription names the holes | It can't see which slots a peer is delivering, so one false parent would turn an outage's ranges into `late`. |
| One `gap` with `maybe_had` over the stretch | It names delivered slots on an unchanged log, which the contract forbids. |
| A field in `gap` for how far the doubt reaches | It would always say the same: the unknown parent's own parent is unknown too. |

So the doubt is now part of what `gap` means, in the manual and in `keelway.proto`. They used to say that a slot without an event was skipped.
`keelway slot` now also says of a slot without a record that the node may have missed it.

Meanwhile the consumer has the missing block's `gap`, and so knows that its chain is broken there. The ancestor is named once that block turns up.

**Test.** `ancestor_under_long_fork.py`, in testing/known-issues/scripts. CI runs it and expects it to fail.
