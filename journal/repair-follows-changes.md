# Repair's work follows what has changed

## The problem

With 16 seats at 50 ms a window has 21,000 slots, and with 32 it has 42,000. Each step of repair built a view of them all, partly on the ledger's thread, and then walked it five times ([bug 9860](bugs/9860-repair-walks-the-whole-window.md)).
So steps were held 50 ms apart. A step that changes ten slots should cost about 20 µs.

## The design

- The ledger's thread gives only runs of slots. It has an index of the slots that may still complete, and all else is set algebra.
- The view is kept. A slot is read again if it has moved between those sets, has a new record in the log, or is unfinished. 64 more are read in turn, for the one change that leaves no record: a set that proves to be another key's.
- A step trims a partner's offers only in the slots that have changed or that the partner has just named. Plans exist only for slots at work.
- A step weighs only each partner's oldest and newest few hundred offers. With one seat that is all of them.

We chose the log's records as the source of changes, and not a list in the sequencer, since the log already has a position for each of any number of readers.
A view that is made by hand has no list of changes, and then everything counts as changed. So the tests of `Repairer` run the same code.
