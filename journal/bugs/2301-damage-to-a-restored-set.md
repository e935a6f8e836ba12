# 2301: once a torn set is back, later damage to it passes for a crash

Status: fixed

Found by a model testing torn sets, and by the simulator's seeds 700196 and 704347.

**How it showed.** A bit went bad in a set that had been torn and restored. `log verify` exited 0, and a follower got `diverged` for an honest slot.

**Cause.** The record's head keeps its mark, and any read that found a marked record faulty listed it as torn.

**Fix.** Only a start adds to the list, and a faulty set that is not on it is damaged. The list is saved as soon as a set is back. Its file stays, empty, while the newest segment has a marked record, because a start without it goes by the marks.

**Tests.** `a_fault_in_a_blob_that_was_restored_is_damage`, `a_start_without_a_sound_list_finds_the_newest_segments_torn_blobs`, `damage_to_a_set_that_was_once_torn_loses_its_slot_and_is_not_listed_as_torn`, `damage_in_restored_set.py` and `restored_set_damaged.py`. The simulator no longer excuses a set that is torn twice.

**Cost.** Writing a set back takes three syncs in place of one. If `log/torn` is lost, torn sets of older segments are named as damage.

**Not chosen.** Clearing the mark needs a second write, which a crash can tear where the head spans two sectors. It would also leave the sets that earlier versions restored marked for good.
