# 133: a later `replay` logs whole blocks, exits 0, and never writes their files

Status: fixed

**Found by** a model testing the operator's tools.

**How it showed.** On a folder with over 95 holes, a capture that filled older ones gave `late` in place of ranges, and no file: 66 of 400 blocks in one run, and 203 of 600 in another.

## Cause

The replay read its own log through a subscription. A cursor keeps 96 runs of slots, and takes older holes for ended. Nothing wrote a file for `late`.

## Fix

The replay reads a `Transcript`, which gives the events as they were logged and has no cursor. After a crash it begins at the log's oldest segment, where a subscription skipped the head start of a full log. A true `late`, on a node's folder, gets its file from the log.

Lifting the cursor's bound for one reader was the other option. That leaves all of a consumer's rules, for starts, gaps and changes of log, between a replay and its own output.

## Tests

`a_later_run_gives_the_blocks_of_holes_however_many_there_are` failed before the fix.

Scripts that pass on real processes: `replay_writes_no_file_for_old_hole`, both ways.

## Cost

Events are turned into the protocol's messages in a second place.
