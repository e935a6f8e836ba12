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

## Figures

Four small nodes (`owners = 1`) shared five cores of a busy machine, with 32 seats at 50 ms and blocks of one to a few 2:2 sets. Each cell is one run.

| | Before | The kept view | And short steps | And many slots a request |
| --- | --- | --- | --- | --- |
| Delivery at p99 in the calm, ms, by 5 s | 40 to 377 | 10 to 27 | | |
| The repair thread in the calm, cores | | 0.09 | | |
| A wiped node fetches 14,000 blocks, s | | 11.8 | 8.4 | 2.0 |

Our guess was that cheap steps alone would end [bug 9929](bugs/9929-no-catching-up-with-32-seats.md). They did not. A connection has one answer in work at each end, and each answer takes several turns of threads, so twelve connections carried about 1,500 blocks a second.
`ManyImages` puts up to 64 slots in one request. It lives in the driver, below the repairer, and any slot that the answer leaves out is asked for alone. So no rule about a partner's word had to change.
A whole window takes longer for each block. After 45 s, with 28,000 blocks, the build before had not caught up 35 s later. The kept view alone took 28 s, and the final build 17 and 22 s while the machine's load was over 70. That is [bug 10100](bugs/10100-status-slows-catching-up-with-seats.md).

## Polls

A run among many machines showed 160 to 200 kB/s of polls for each member with 16 seats, at 4 bytes a slot. One fingerprint for each 64 slots would be the smallest, but a hostile or empty seat can make every group differ, and the answer would then be the whole window.
So most regular polls now cover only the last 8 s, and each partner gets a whole one every 8 s. By count that is about 60 kB/s. Its price: a block that reaches the peers over 8 s late is found in about 2 s, and not 1.
A whole poll still takes about 5 ms of the asker's thread and 10 ms of the partner's.
