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
