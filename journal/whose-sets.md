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

To void a slot, a new kind of record would have done for the sequencer and the archive. But a cursor resumes at an event, and would step over any other record. So it is an event, with the reason `diverged`, which clients already know may be followed by `late`.

Listings come from metas, and checking them would cost a read for each slot of each survey. So a wrong block is listed until its first read fails, and not after.
