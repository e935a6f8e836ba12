# 21: after 65,536 holes the node stops looking

Status: open

It was a known limit of 0.5.0, and a model showed it on real nodes.

**Trigger.** The log has over 65,536 holes, and the node restarts.

**How it showed.** An older block that a peer holds never comes as `late`.

**Cause, by reading.** Each checkpoint lists every hole, at 16 bytes each, so `note_oldest` in reassembly/src/sequencer/late.rs keeps only the newest 65,536. It runs at each new segment too, so no restart is needed. Still older holes are filled in, and then count as ended.

**Why it is open.** These ways were worked through, and none was built.

| Option | What goes wrong |
| --- | --- |
| Raise the bound | It would pass the script and leave the bug. |
| Keep every hole that the log spans | A 16 GiB log of tiny blocks has millions, so a checkpoint would outgrow its segment. |
| Read old holes from old checkpoints, page by page | This is the fix, but a large one. A page must take off the blocks logged since, or one could come twice. Repair must sweep the pages in turn, and the search for a slot's records must find a block in a filled hole. |

The block is not lost, since History and fetch still give it.

**Test.** `many_holes_end_search.py`, in testing/known-issues/scripts. CI runs it and expects it to fail.
