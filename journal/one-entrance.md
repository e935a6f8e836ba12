# One entrance for checked sets and proofs

## The problem

A peer's set reached the log in six ways, and a conflict in four. The caller picked the way from an old view of the slot, in node code that the simulator only imitated.
Each way also had to remember to pass fragments on to spares and `forward-to`. Bugs 59, 125, 212, 381, 382, 522, 570 and 640 were each a way that forgot that, or did it twice.
The fix of 59 made a node with a spare cut each fetched set into fragments and recover it again, which was [bug 521](bugs/521-a-spare-slows-catching-up.md).

## The design

- **`Ledger::take`** gets every whole block and every proof. The sequencer looks at the slot as each set enters. A slot that closes in mid-block now refuses the rest, where the owner used to discard it and report success.
  A proof in a tracked slot takes the path of any other conflict, which replaces four special cases.
- **Single fetched sets** go to the owner on every node, so that they share its fair queue with live ones. It reports a rival itself.
- **No way in forwards anything.** The forwarder follows the log, and makes the fragments of what the workers never sent. So a new way in can't forget it, and none waits for it.
- **One kind of marks.** A closing slot hands its marks over whole, where two halves had to be read together. They name each fragment that went as evidence, so the rule "nothing after a conflict" is gone.
  That rule would have held back a first version that was still owed.
- Closures can no longer change the ledger. Three typed requests do, and closures only read.

The simulator runs the same code, and a third of its members now have a spare. It checks that no fragment goes twice, and that none of an honest set is left out. Sets that are logged as a late block are checked only for repeats.

## What each change gains

Three members on three cores each, at half of full load, with logs in memory. One is killed for 15 s. The machine was busy with other work, and the builds had no LTO. Each cell has three runs.
Rows 1, 2 and 4 were run in turn, and row 3 afterwards, under a higher load.

| The member has | Current again after, s | Fragments that its relay dropped |
| --- | --- | --- |
| a spare, as before | 5.6, 9.8, 8.7 | 533,509; 169,585; 302,536 |
| a spare, and forwards from the log | 2.7, 3.5, 3.4 | 111,228; 185,728; 105,012 |
| the same, and defers repaired fragments too | 4.3, 3.4, 4.1 | 0; 0; 0 |
| no spare | 2.3, 3.7, 2.7 | 0; 0; 0 |

Forwarding costs one more read and one encoding of each fetched set. The price of the design is that a `forward-to` address gets old blocks later than the node does, since the forwarder sends at twice full load.

## Options that were not built

| Option | Why not |
| --- | --- |
| Make the fragments as each set enters | Catching up at 600 MB/s is 1.2 million datagrams a second. Either it waits for the relay and the receiver, or fragments are dropped. |
| Send single sets to `Ledger::take` too | They would leave the fair queue, in which live slots go first. |
| Load a closed slot back into memory, and drop the records for late sets | Released logs have those records, so their readers would stay. A block that is checked whole needs no rows. |
| Drop the workers' evidence, since logged proofs are forwarded | While its disk stalls, a node would forward a block and hold back its rival. |

## Wrong guesses

- The product's source was expected to shrink by about 500 lines. It grew by 271. The entrance and the forwarder added 87, deferring repaired fragments 27, the backlog's outlasting a crash 60, and splitting the files around the node's core 97.
  The estimate had the records for late sets go, and had no forwarder.
- Fetched sets were thought to cause all of the dropped duty. Row 2 shows that they did not. The last eight slots of a catching up come as fragments, all at once, and the workers passed those on.
  They now leave them unmarked while the relay's queue is a quarter full, and the forwarder finds them.
- A recovery marked all of a set's indices, also those that it did not send. That lost deferred fragments in 7 of 600 seeds.
- A closing slot marked all of its logged sets as gone, also those that were still owed. A new test showed it.
- Marks were dropped if the slot's epoch had been let go before it closed. Seed 1220 showed a repeat. The old design had that rule too, but the simulator never ran it.
- The backlog was first kept only through a clean stop. After a kill, a `forward-to` address got 16,784 of a block's 64,000 fragments. A large backlog is now stored each second, and it gets all, with 15,504 twice.
  That is the trade of [bug 97](bugs/097-relays-again-after-restart-untried.md): a repeat is counted and dropped, and a loss is for good.
