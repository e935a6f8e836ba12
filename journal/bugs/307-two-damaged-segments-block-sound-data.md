# 307: two damaged segments block sound data

Status: fixed

**Found by** a model testing upgrades and the operator's tools, on real processes of 38d7eb0.

**Trigger.** Two neighbouring old segments are damaged, as by unpacking a backup over the folder.

**How it showed.** `damaged_log` for sound recent blocks and cursors.

**Cause.** The binary search over checkpoints failed if the one in the middle could be neither read nor made again, though the answer lay elsewhere.

**Fix.** The search probes the next readable checkpoint instead, and gives the last readable one that passes. So only a caller that must then read a damaged segment fails. It is the rule of [bug 300](300-damaged-peer-hides-its-blocks.md).

**Test.** `two_damaged_neighbours_cost_no_later_block_and_no_later_cursor` damages each pair in turn, and failed without the fix. The finder's script passes on real processes.

**Cost.** None. A cursor, a start from a slot and `keelway slot` still get `damaged_log` for the segment whose checkpoint is lost.
