# 13956: a loss of power tears the note of begun slots, and takes its new copy too

Status: fixed

Found by a model that checked changed tests. The fix of [bug 12507](12507-crowded-disk-stops-leading.md) had made the note's power-loss test set room aside first. Without that step, the test failed.

**How it showed.** A node whose start could set no room aside lost power while it wrote the note. The note then read as damaged.

**Cause.** The note was overwritten in place once its copy was written. But that copy was a new file, and its folder had not been synced.

**Fix.** The note is overwritten in place only if both files have their room. Otherwise it is replaced by a rename, as before.

**Test.** `a_loss_of_power_at_any_step_leaves_the_old_note_or_the_new` now runs both ways.
