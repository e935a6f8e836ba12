# 192: a live cursor of 0.5.0 gets a false `log_changed` after the upgrade

Status: fixed

Found by a model testing the upgrade. The consumer began live while a slot from before the node's last restart was open, and saved its cursor while it read that slot back.
After the upgrade it got `log_changed`, and a `restart` and a `conflict` from before its start.

**Cause.** To notice a rollback, a live cursor now names the run in which it began. One of 0.5.0 names the run that it is reading, which ends before the start does.

**Fix.** When a cursor's text has no part for its start, and the log has what it has read, it takes the name of the run that holds its start.
Comparing only `next_seq` for such a text, as the finder proposed, would pass once: the next cursor has the new part, and the old name.

**Test.** `moving::a_live_cursor_of_version_0_5_0_from_before_a_restart_goes_on_in_the_same_log` fails without the fix. The finder's script passes with a real 0.5.0.
