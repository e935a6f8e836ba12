# One row for each set, in place of parking

## The problem

A finished or dropped set took about 400 bytes over four tables, so a window of 167 slots of 16,384 sets needed 1.1 GB. Version 0.2.0
parked large slots in the log and resumed them on demand. That reached into the log format, the owners and repair, caused six faults, and
turned honest fragments away. A seeded search also showed that it bounded too little: a set dropped again and again logged 300 MB for one
slot, and overlapping sets 360 MB.

## What a row holds

The worst window is 2.74 million sets, so each byte of a row costs 2.6 MiB.

| Option | Bytes a set, with the owner's | Verdict |
| --- | --- | --- |
| full root in the row, tags for the rest | 76 | 198 MiB: no room beside it at a 256 MiB limit |
| tags only; read each waiting set back to deliver it | 48 | a late set in an honest block would cost up to 1,299 disk reads on the ledger's thread |
| tags, and the root and size of waiting sets in whatever rows are free | 48 | chosen |

These were reasoned about, not built. A third of the slots at 16,384 waiting sets each takes 1.8 of the 2.9 million rows, so the slow path is
reached only when about half of the leaders lie.

Tags are 6 bytes of keyed SipHash. A leader can't search for a collision offline, and a wrong guess at a chained root abandons its slot.
`Claim` became generic over its root type, so the rules between sets are still written once, for tags and for proofs.

**The table.** A B-tree filled in order is about half empty, and one sorted vector moves 512 KB for each insert when sets come in reverse.
`SetTable` is 64 sorted vectors of 1,024 indices each, which grow by 4 rows. That bounds both.

**Parity ranges** had a second tree, in parity order. Now a slot has one bit for each parity index. A hit marks the row, and only the slot's first
`parity_overlap`, which needs a proof, searches for the other set.

**Relayed positions** were 17 bytes in each dropped set. One bit for each of a slot's 196,608 indices replaces them, and is also the relay's limit.

**The plan.** A window of rows is 138 MiB. With the relay's and repair's 80 MB beside it, a member could not have started under 310 MiB. Squeezing the other parts would
have slowed every small member for the sake of a window in which all leaders lie. So rows range from half a window to a whole one. Half is enough for a third of the
leaders, which is as far as the promise of latency goes, and past it the largest slots expire.

A test holds the real heap against the count: a largest slot takes 830 to 857 kB, and counts for 855 to 867.

## Evidence of dropped sets

A row has one log position, where there were two. The first try logged a remnant only at a set's first drop, and took the row back to that
remnant at each later one, so that every fact in memory keeps its proof. `evidence_that_came_in_pieces_outlasts_any_order_of_drops` failed: two
restarts were enough to forget an overlap. Now a slot may log 16 later remnants, and only after those does a set fall back. A proof reads at most 17.

Falling back first searched the slot for another set with a parent or an end marker. A leader could make every drop pay for that search, so
the slot now just forgets which set that was. Neighbours are still checked against each other before either is delivered.

## Log bytes

Sets that tile a slot hold at most 65,536 fragments, so only a slot with a conflict can pass that. Closing such a slot would have been
simplest, but a closed slot offers no proof to peers. It stays, and logs no further sets past 80,000 fragments. Each set counts 4 more, since a
leader who sends slowly gets a 4 KiB commit for each. The most that the search finds is now 135 MB, padding included.

## Old logs

0.2.0 logged the sets of a parked slot without checking them. Ignoring `Parked` records would have delivered such a set unchecked, so a start checks
the undelivered sets of every slot that was left parked. `a_log_with_parked_slots_opens_whole` reads a folder that 0.2.0's code wrote, with a lie in it.

## The worst window, on a running node

A lone node with a limit of 256 MiB got 16,384 sets of 1:1 in every slot. That took a testnet changed to allow `--lie-every 1`, and to
finish the sets of `--lies tiny-sets` in every slot. Both runs were on a busy machine, and in the dev profile.

| Run | Sets taken | Peak resident size |
| --- | --- | --- |
| 85 s, at high priority, no other packets | 97% | 209 MiB |
| 74 s, short of CPU, with forgeries, so that the queues were full too | 73% | 234 MiB, and still rising |

The window is 67 s long. A member, and a window that is filled while consumers and peers also use up their shares, were not measured.
