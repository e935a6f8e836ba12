# 7: an upgraded node serves a forged block that 0.4.0 logged
Status: fixed

**Found by** a model testing the known issues. The changelog of 0.5.0 had named it, and advised `log verify`.

**How it showed.** A node of 0.4.0 that lacked an epoch's schedule logged a block that a lying member had signed. After the upgrade, and with the whole true schedule, `fetch`, `history` and `tail --fill` all gave the forged bytes.

**Cause.** Whatever was in the log was trusted, whichever release had written it.

**Fix.** The archive checks the signature of each set that was logged before this run, under the slot's present leader, and leaves out one that fails. The block then counts as missing, so peers are asked, and its slot is no longer listed.
The node warns once for each slot, and deletes nothing. This is the rule of [bug 12](012-changed-leader-accused.md) too.

With no known leader, only a late block in a segment that 0.4.0 began is held back. Fetch then says to add that epoch's schedule, and History says `unscheduled`. All else is served, so an honest log opens whole without its old schedules.

**Wrong guess.** The report suggested checking "format-1 segments". Segments have no format: only `identity` has, and 0.5.0 raised that at its first commit. But a checkpoint of 0.4.0 ends before its far links, which tells each segment's writer even after several upgrades.
The price is that a later version's late blocks in the one segment that was newest at the upgrade are held back too, while their leader is unknown.

**Test.** `a_late_block_that_0_4_0_logged_is_served_only_under_its_leader` in `crates/node/tests/running/signers.rs`, on a checkpoint that 0.4.0 wrote. I saw it fail with the checks switched off.

**Script.** `upgrade_serves_unsigned_block.py`, with the released 0.4.0: passed 3 of 3 times.

**Cost.** One signature check for each set that is read from an earlier run. The forged block's `late` event stays in the stream, and fetching it fails.
