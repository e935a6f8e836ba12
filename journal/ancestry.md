# One type knows ancestry

## The problem

In 0.4.0 the sequencer, the cursor, History and the client's fill each inferred holes by themselves, and shared only the function that lists the holes under a slot.
Outside fault runs found a silent hole at each join. Reading the four side by side showed one cause: each had bounds, and at each bound it forgot towards "this slot is fine".

| Bound in 0.4.0 | What went silent |
| --- | --- |
| A cursor fills its oldest holes past 96 runs | It filled the parent's hole in the step that ended the child, before it had noted the parent. Any older hole passed for a block |
| A cursor keeps 128 missing parents | The lowest was dropped |
| The log keeps 256 ids of closed blocks | Any version passed for the parent |
| History reads 32 blocks past its range | A parent under a longer fork, if the node's own log lacked the child |

## The design

`keelway-ancestry` holds the ended slots, the debts with their timers, and the ids and parents that it still remembers. It depends on no other crate of ours.
The sequencer's checkpoint and the cursor's text keep their old layouts, and are converted at the edge. The cursor gained three bytes at its end, which 0.4.0 reads past.
A range event does not touch the type. Only an ending does.

The fill keeps no view. It reports its blocks to the cursor, because a second view could not know what had ended before its cursor.

These choices were reasoned about, and only the chosen ones were built.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| A block names a slot that the cursor has forgotten | It is owed in doubt. If the next log lacks it, a `gap` names it, though it may have been delivered. A later block of it has `maybe_had` | Silence, as before. The contract forbids both a silent hole and a gap over a delivered slot, and a bounded cursor can't rule out both. A needless gap costs one History call |
| Over 128 missing parents | The lowest joins 32 stretches of doubt | An early gap: a node that got every other leader's blocks through a partition would get the rest as `late`, and not as ranges |
| The holes under an abandoned slot | One debt on that slot stands for them, and may be dropped. The slot's ending has told of a hole in that chain | Doubt: a chain with skipped and dead slots fills the 32 stretches within hours, and every move would give a wide false gap |
| Which ids the log forgets | The 256 oldest with a child, and apart from them the 256 oldest without | The lowest, as before. A forgotten id now owes the holes under it, and filled blocks are always the lowest, so an ordinary outage would give gaps |

A first version let a missing parent above the floor make the holes under it due at once, and kept those holes from being filled. Two old tests refused that: it named skipped slots
before the parent had had its chance to name its own.

The simulator found one fault in it. A debt on an abandoned slot was skipped if no hole lay under it above the floor, but a new log's floor falls only at the next tick, after repair has brought older slots.

## The two rare cases

Walk down from any given block. The first ancestor that was not given is named by one that was, so it is owed exactly, and ends. A lost block under a lost child and 32 slots of a fork is
therefore never the first hole in its chain, and it is named as soon as its child turns up.

The other case was a second version of a slot whose id was forgotten. A forgotten id now counts as another version, so the holes under it are owed. Both cases at once still give no event,
if the version's parent is under 32 seen slots in a row. The consumer then holds a child whose `parent_id` is not the id that it has. Naming every hole down to the floor would close that too,
but would let any leader cause up to 65,536 gaps with one block.

## An ending closes nothing

A gap or an expiry used to shut the slot to packets. So a leader that submitted its block again got Ok, and no node had the block.

| Option | Outcome |
| --- | --- |
| Refuse the submission | The block is still lost, and relayed fragments have nobody to refuse |
| Collect into a file, and log a whole late block | A second collector, with no relaying or serving in between |
| **The slot stays tracked, as `Expired`** | Chosen. Its sets are logged, checked, relayed and served as before. Only its ranges are left out, and its completion logs `late` |

A peer's whole block of such a slot goes through the same rows. Closing the slot first was simpler, but a set that was logged after the block had been compared with the disk would have escaped the comparison.
A slot that was closed, for memory or because it had left the window, stays closed if the host's root later brings it back. Readers of the log rely on that.

The halt had a second cause. The timer of a coming slot ran out during the halt, so the slot ended in the tick after its own. A timer now starts again for as long as the tip has not passed the slot.

## `too_old` for a stray fragment

A hole of the consumer's that the new log had ended and trimmed counted as a lost slot. It now counts only if the consumer has no slot that this log ended later.
The log will never name such a hole again, so the subscription keeps those holes, and names one as soon as it is owed.

## A deadline for the cursor's own debts

A parent that only an earlier log or a fill has named used to end once it had left the window. Reading showed that a host which lacks that parent keeps its root below it, so it never left.
A subscription now also gives it up after a window's length on the slots' clock, unless repair is fetching that far back. The wait starts again with each subscription, because a cursor can't carry a reading of one node's clock to another.

## History's far links

Each log remembers its newest 1,024 blocks whose parent is over 32 slots back. History asks the peers that it follows for theirs, and fetches the child by id before it believes one.
A signed fragment in the answer would save that fetch, but would be a second way to check a peer's bytes, for a case that needs a fork of 13 s.

A new kind of request needs a way to tell a 0.4.0 peer, such as a second name in the TLS handshake. A request for proofs of no kind needs none: 0.4.0 never sends it, and answers it with an empty list.
The look-ahead of 32 blocks stays, since near links are not listed and 0.4.0 peers list none. Each History call costs one more round trip at its end.

## Forgetting in sweeps

A start on a replayed log of 20,000 slots took 9 to 11 s, and under 1 s before this type came. `replay` leaves nearly all slots tracked, and the start closes them. A profile showed that each closing visited every remembered id,
those of tracked slots too, to find the oldest closed ones. The parents of abandoned slots had the same flaw.

A sweep now comes once in as many closings as a sixteenth of what is remembered. The same starts take 0.05 to 0.34 s (one run of four starts, on a busy machine). Between sweeps the view knows a few more ids, which can only make it owe less.
An index of the closed blocks by age would keep the limit exact. It was not built: it needs a second structure to be kept in step, and the limit is only there to keep checkpoints small.
