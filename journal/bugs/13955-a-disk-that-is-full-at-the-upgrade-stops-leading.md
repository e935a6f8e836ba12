# 13955: a node can't lead if its disk is already full at the upgrade

Status: open

Found by a model testing the fix of [bug 12507](12507-crowded-disk-stops-leading.md), which left it.

**How it shows.** The first start of this release can't set room aside for `begun-slots`, and logs a warning. `MayLead` says yes and `status` passes, but every `Produce` fails with `not_stored` until 16 kB are free.

**A fix, not tried.** Have the log give up that room at the start, or report the failed note in `status` and `MayLead`.

**Test.** `crowded_disk_stops_leading.py upgraded=1`.
