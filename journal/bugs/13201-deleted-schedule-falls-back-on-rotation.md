# 13201: deleting an old schedule file hides logged blocks, on a chain with `rotation`

Status: fixed

Found by a model testing the operator's tools.

**How it showed.** Schedule files had replaced the rotation. Once an old file was deleted, `fetch` and History denied 15 of its 20 blocks, which every log held.

**Cause.** The rotation lay under every slot that no other source named. So it filled the deleted file's slots, which passed for a correction of their leaders.

**Fix.** A rotation ends at the first slot for which another source names another leader. Once the tip has reached that slot, the node notes it in `rotation-end`. The commands that read a folder go by the same function.

The note counts only while some source still names another leader. Otherwise an operator could no longer take back a wrong file or epoch by deleting it. So deleting every schedule does bring the rotation back, with this bug. So does leaving only leaders that are still to come ([bug 13502](13502-corrected-schedule-leaves-rotation-ended.md)).

**Test.** `a_rotation_neither_follows_a_schedule_nor_fills_the_place_of_a_deleted_one`.
