# 21: after 65,536 holes the node stops looking

Status: fixed

It was a known limit of 0.5.0, and a model showed it on real nodes.

**How it showed.** In a log with over 65,536 holes, an older block that a peer held never came.

**Cause.** Each checkpoint lists every hole, at 16 bytes each, so the log counted as beginning at the newest 65,536. Older holes were filled in, and then counted as ended.

**Fix.** Only a trim moves where the log begins. Old holes are still filled in, 8,192 or more at a time, but the checkpoint that does so lists them once, as a page (reassembly/src/sequencer/old_holes.rs). That segment is newer than the holes, so it outlasts them.
The ledger reads the pages back, one at each tick, and repair looks for their slots as for any that have ended. When a block turns up, its slot gets a `gap` if no event has named it, and then the `late`. So does its parent.

A filled hole takes no packets, so a whole late block is all that it can get. The log already lists those for each segment, which is why a page never needs rewriting, and no block comes twice.

| Other option | What goes wrong |
| --- | --- |
| Raise the bound | It would pass the script and leave the bug. |
| Keep every hole in each checkpoint | A 16 GiB log of tiny blocks has millions, so a checkpoint would outgrow its segment. |
| One coarse range that is compared with peers' logs | Each visit would have both nodes list every block of the range from their disks, for ever. Holes cost a peer no read. |

**Tests.** `a_block_in_a_hole_that_checkpoints_no_longer_list_comes_once_and_after_one_gap` and `pages_of_holes_take_turns_and_a_block_that_is_being_fetched_stays_wanted`, seen to fail with their planted fault.
`many_holes_end_search.py` passes. Its 66,000 holes make no page, so it was also run with 125,000.

**Cost.** A checkpoint lists up to 8,192 holes more, and a new field. Pages take about 2 MB of memory while they are read back. Past 65,536 holes in pages, so about 160,000 in all, they take turns of 2 minutes, and a block can take a round of those longer than the promised 25 s.
A damaged checkpoint loses its page, with a warning. Holes that an earlier release has filled in stay so. History gives the blocks in both cases.
