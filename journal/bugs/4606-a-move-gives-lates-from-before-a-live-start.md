# 4606: a move gives a live subscriber `late` for blocks from before its start

Status: open

Found by a model that checked clients' records.

**How it showed.** A node lacked one old block at a live start, and got it later. The subscriber got that block, and a `gap` for the 20 slots between it and the start. After a move to another node, it got `late` for all 20, which both logs had held before the start. Nothing was lost or repeated.

**Cause.** The cursor notes that gap like any other, so a block of its slots is news. The first log had announced those before the start, but the second is read from its beginning.

**Test.** `live_start_gets_old_lates.py`.
