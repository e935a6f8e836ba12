# A fill that keeps asking, and ends no slot itself

## Problem

Runs on real nodes of 0.4.0 showed six faults of the client's fill. They had three causes.

| Cause | What the consumer saw |
| --- | --- |
| One answer of History ended a search for good | A cut of about 20 s in mid-fill, or a partition from the holders of old blocks, lost blocks that peers kept |
| The fill gave blocks of which the node's cursor never heard | No event named the parent of a filled block, after a live start and a failover, or under an expired slot |
| The cursor did not say enough about the past | A half-given late block ended a second time as `lost`. After a fill by 0.3.0, a failover gave the same blocks again |

## Who knows the ancestors

| Option | Why not |
| --- | --- |
| The fill keeps its own view of the chain, and names missing parents itself | It can't know what had ended before a bare or 0.4.0 cursor, so it would name delivered slots in gaps. It would have to filter the node's later ranges and endings for slots that it had ended. It has no window to set a deadline by, and the cursor would hold two views |
| The node names every hole under a slot that ends without a block | A filled block can name any of 65,535 slots, so this is either wrong or very noisy |
| The fill tells the node | chosen |

The first two were only reasoned about. The fill lists slots and parents in the request's `filled`, and subscribes again. The first cursor of the new subscription holds them, and until then the fill's own part does.
0.4.0 turned this down because it seemed to need a subscription for each block. It needs one only for a block whose parent the fill did not give, so a gap of any length usually costs one. They are a second apart at least.

So the fill now makes up no ending. It holds the node's back, or gives the block in its place, and "no second ending" follows from the node's own rule. A node of 0.4.0 ignores the field, and leaves those parents unnamed as before.

A leader can now cause a gap with `seq` 0, by naming a false parent in a block that gets filled. So the fill holds events only for a gap above the newest block that the node has sent. Below it there is no order to keep.

## What is asked again

The cursor held searches, which ended, and the slots given. It now holds the slots still wanted, in three sets by what History last said: unasked, missing, and passed over.
With one set, the skipped slots of a long gap would push its one true hole out of the cursor, and would be asked for as often. A call can cost a listing from every peer and a whole block past its end,
and a start from before any archive leaves a hole that never fills. So the pause for missing slots grows with their age, by a sixteenth, and the others share one pause that doubles to 256 s.
These figures were chosen, not tuned. After a partition of 30 s, the 21 missing blocks came 1.1 s after the heal.

Passed-over slots are not simply dropped, because a fork block may lie with a peer that is out of reach.

A resumed search used to go back 32 blocks in case they were a fork. It now starts where it was. If a block names a parent that History had passed over, that parent is fetched by its id first, and nothing is transferred again but that one child.

## A block that stops in the middle

A block that is being given is in the cursor by its id, so a resume fetches that very version. If its slot has already ended and nobody has the block any more, its ranges just stop, and the fill keeps asking.
A second `abandoned` would let the consumer free them, but no timer can tell "gone" from "not yet", and a slot ends once. If only another version turns up, the consumer gets `late` for it.

## Fetches that search

Late blocks were fetched strictly in turn. The simulator's seed 1190 failed that: after a wipe, the queue began with blocks of the old log that nobody had, each of which cost 50 s among silent peers,
and a block of the new log waited behind them. A fetch that has taken 2 s now gives way to any that has not, and goes on without a limit once none is left. A second call at once would only move the queue, and uses up the node's few turns.

## Bare cursors

The fill of 0.3.0 left the node's cursor bare once it was done, whatever the node's version. So did 0.4.0's while it had nothing to record, and so does every plain subscription. Nothing tells these apart.
Every cursor of a fill is now wrapped, which costs 25 characters, and a bare one means that any slot which ended before it may have been filled. Its `late` then has `maybe_had`.

That is worse than 0.4.0 for a consumer that switches a fill on after a gap: it must fetch those late blocks itself. Doubting only after a change of log would spare it that. But a 0.3.0 fill can also
have had a block from History just before the same log announces it, and a block twice is a wrong answer where `maybe_had` is only a chore.

## Tests

`fill_seeds.rs` drives the fill against a model of nodes that fail over, go down, fall silent and are partitioned, on chains with forks, second versions and lost blocks. A quarter of the seeds resume from every cursor.
The driver polls only on news or at the fill's deadline, so a deadline that is missing or already past fails too.

Seed 357 found a fault that the first 200 seeds had passed: a block from an unlikely slot reset the pause to zero, which doubling never left. Those calls then ran back to back, and starved the missing slots.
The test now also bounds the time spent asking.

The simulator's seed 1414 ended with a half-given block that every log had trimmed. Its check that no slot stays open now leaves out slots that had ended before. Its check that every kept block arrives still covers them.

## Later: a plain consumer's cursor can be told apart

Every released fill subscribes with `gap_if_too_old`. So a node now ends a cursor with the slot from which no such subscription has had it, and drops that part in one that asks for gaps.
An older node drops it too, which is the safe side. It costs 12 characters. A field on `late` was the other way, but the new fill's own subscription would have needed a second field to say that it keeps a record.
Bare cursors that a 0.4.0 node gave stay in doubt for the slots that had ended at the upgrade: a 0.3.0 fill leaves the very same bytes.
