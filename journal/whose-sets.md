# Whose sets the log serves

## The problem

The log was trusted as it stood. But an operator can correct a schedule, and 0.4.0 could log a late block that nobody had checked. The node then served bytes that the slot's leader never signed, and accused that leader on them.

## Options

Only the chosen one was built, so the figures are counts and not measurements.

| Option | Work | Verdict |
| --- | --- | --- |
| Log each slot's leader | nothing to check | It says nothing of logs that exist, which are the ones at fault. |
| Check the whole log at a start | a read and a signature for each slot: a million for an archive of five days | A long log must not slow a start, and old schedules load only later. |
| Check only tracked slots at a start | about 166 reads | An operator takes longer than a window to mend a file, so most such slots are closed by then. |
| Check at each read | a signature for each set | It can't make the sequencer forget a slot's claims, so the true block would still be a conflict. |
| The last two together | both | Chosen. |

A read checks only the signature of the root. The bytes gave that root when they were logged, in 0.4.0 too, and a checksum covers them since. Sets that were logged under the schedule in force are not checked again, so live delivery checks nothing.

Listings come from metas, and checking them would cost a read for each slot of each survey. So a wrong block is listed until its first read fails, and not after.

## One rule for a changed leader

The first fix voided a slot's records with an `abandoned` event, even after its `block`. But a node sees the same after a correction as after a slip, so whatever it can't undo is wrong in one of the two (bugs 160 to 163).

| Option | Verdict |
| --- | --- |
| Void, and copy the old block back when the schedule returns | Fetch says `not_found` until the copy is done, and a slip over a long log would log all of it again. |
| Log each refusal, and announce the block again after a correction | A kill between a consumer's refusal and that record loses the block. |
| Keep every version, and choose when reading | Chosen. Nothing is logged until the scheduled leader has signed something, and nothing is ever void. |

- The sequencer knows only a slot's newest version. `NewLeader` begins the next, which ends in `late`.
- The archive holds all that concerns several versions in one file, so other look-ups pay only for a look into an empty map.
- The `late` of a later version names one of its sets, so that a subscription can check it with no search.
- A refusal is one consumer's, so its cursor keeps it.

A set can be checked before a reload and logged after it, as when its packets were put aside. So once a reload has changed a leader, every read of that slot or a lower one is checked for the rest of the run. A reload changes only expired slots, so live delivery still checks nothing. This came from reading, and no real node has shown it.

**Limits.** The sets of two unfinished versions by the same key are not joined, so such a block must come again whole. `keelway slot` tells of the newest version. The `late` of a slot's first version is replayed unchecked, though its bytes are refused.
