# 2701: repeats of a liar's small sets stall a restarted node

Status: fixed

Found by a model testing the shards. The fix of bug [95](095-slow-start-on-many-sets-untried.md) caused it.

**How it showed.** A liar sent 48 whole blocks of 16,384 1:1 sets, interleaved. After a restart, one packet of each came again. The node logged nothing for 9 s, turned 554,000 packets away, and lost 13 of 20 honest blocks.

**Cause.** A crowded start leaves complete slots in the log, and the ledger's thread read each one when its first fragment came. Interleaved slots share all their segments, so each of the 48 reads decoded the whole window, and no commit came between them. Fragments behind the window and proofs took the same way.

**Fix.** No packet causes a read any more. The ledger reads all such slots right after the start, in one pass, and in turns of 4,096 records between commits. It rests as long as the step with the turn took, for 3 to 100 ms.
Meanwhile those slots' reports stay in the owner's fair queue, which bounds them, and their proofs and old fragments wait in the ledger. A slot with such evidence is not closed by its timer, and a clean stop ends the pass first.
A slot counts as read if its sets reach from index 0 to the end marker. Otherwise it is closed, as before.

| Other option | Why not |
| --- | --- |
| One pass for all slots, at the first fragment | One stall of about 1 s, and 3 s for a full window |
| Read on another thread | Filing the sets needs the sequencer, so the ledger needs turns anyway. The simulator could not run it |

**A wrong guess.** A torn slot must be read at once, and at first that ended the whole pass. A test of torn sets showed that one such set then brings back the slow start. So a torn slot, its sets from a peer and `replay` still read one slot at once.

**Cost.** Only after a start with over 262,144 sets in the window: the rows are made even if no fragment comes, and a conflict in those slots is reported when the pass ends. With 24 such slots that was 1.9 s after the start, on a busy machine. Past 1,024 waiting fragments from behind the window, further ones are held only against the log's copy of their slot.

**Tests.** `repeats_stall_restarted_node.py` now gets all 20 blocks. `only_its_own_fragments_wait_for_a_slot_to_be_read_and_it_stays_open_for_them` and `a_clean_stop_judges_the_fragments_that_wait` fail without the fix.
