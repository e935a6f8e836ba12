# Checking sets against each other without a backlog

## The problem

With 5% reordering, a set often comes before the one that its chained root names. Conflicts must be reported as
soon as the evidence is there, even between sets of which one fragment each has come, and each needs a proof.

## Decisions

**Claims, checked against neighbours.** A slot keeps one claim a set in a B-tree. A new or widened claim is held
against at most seven others: the sets on either side by data index, three by parity index, the end marker's,
and the first to name a parent. If the others agree among themselves, that finds any conflict. A sorted vector
would be smaller, but a leader who sends 16,384 sets in reverse would make each insert move 2 MB.

**One predicate for finding and for proving.** `ConflictKind::is_shown_by(a, b)` runs on merged claims in the
sequencer, and on single fragments in the proof checker. The sequencer builds a proof by searching its few
witness fragments for a pair that passes the checker's own test. So a proof that does not convince can't be
logged through a slip in a second copy of the rules.

**State changes only by records.** The sequencer appends a record and then reads it back through the same
function that a restart uses. No separate restore logic can drift.

**Owners do not know that a slot is abandoned.** The first plan was to stop work on it. But then a leader could
hide an equivocation behind a lesser conflict, and no node might hold either version whole for a fetch by id.
Going on costs no more than an honest block does.

**Claims are sent with each batch.** Holding them for 2 ms would spare most honest sets a message, but a block
could then complete while evidence against it sat in an owner.

## A wrong guess

A set with data up to index 39 and no parity, followed by a set at 40 with another chained root, is a lie
either way: the first ends there and the chain is broken, or it runs on and the two overlap. The first version
reported `chain` at once. In a 50-node run with 20% loss, four nodes named an overlapping set `chain` and the
rest `overlap`. The kind was not what the evidence showed, and it depended on which packets came first. `chain`
now waits for parity or an end marker. Nothing can be delivered in between, since delivery needs the shape.

## Ended slots, and clocks

A high-water mark of ended slots is one number, but a leader 16 slots ahead, or a clock a day ahead, would shut
out every slot below. The log keeps the exact set as runs. Past 4,096 runs the lowest hole is filled, which is
about nine hours back if one slot in twenty is skipped.

Expiry first used "a window's length since the slot was first seen". A slot repaired at the window's tail would
then linger for another minute. The rule now is that the tip must have been past the slot for a window's length
of monotonic time, kept as a sliding minimum. In steady running that costs no delay at all. After a start,
nothing expires for one window.

A `gap` can't be "slots never seen", since leaders skip slots. It is downtime longer than the window, or a
slot that a later block names as its parent and that never came.

## What an adversarial review changed

**A batch is judged as a whole.** Each report used to be checked and delivered in turn. A set that was recovered
within one batch sent no claim ahead, so a block could complete while a whole set past its end sat in the same
batch, and the first kind reported depended on the order of reports. A throwaway brute-force reading of the
conflict table, run against `replay` on random small slots, disagreed on the first kind in 31 of 1,074 conflicted
slots. Owners now mark the end of a batch, where the sequencer checks all new claims in order of precedence and
only then delivers: 0 of 2,120. Sending a claim for every whole set would have closed the first hole only, for two
more copied fragments a set.

**Bad sets that no owner sees.** One root under two set indices or two slots goes to two owners, and two shapes
on either side of a drop never meet. Both were found only at recovery, or named `overlap`. The sequencer now
compares claims under one root, with a table of the roots of unrecovered sets.

**A bound that was not one.** With the log stalled no new set opens, and the open ones were taken to be bounded
by their own budget. But a set leaves that budget when it is recovered. Thousands of sets can be opened with one
fragment each and then filled in turn, each leaving up to 70 KB in the log's queue. Owners now accept a fixed
number of fragments while saturated.

**Hints from owner to owner.** A set with data alone needs the end of the parity range before it. That came from
the sequencer after its commit, so a run of such sets took one sync each. On a very busy machine, one run each,
the delay to `keelway tail` for the set at the 80th percentile of a burst:

| Burst, data alone | Through the sequencer | Also from owner to owner |
| --- | --- | --- |
| 300 sets of 32:7, sent in under 100 ms | 467 ms | 79 ms |
| 100 sets of random shapes, sent in under 50 ms | 820 ms | 66 ms |

The run is still serial. Guessing a start from the last shape would break that for uniform slots, and was not tried.

**Ended slots and clocks.** They closed as soon as they left the window, so a clock that jumped and came back hid
later conflicts in complete blocks. They now wait like open slots, unless more than a window's worth is tracked.
