# 12003: after a pause, a restart or a short cut, `MayLead` offers an old parent

Status: fixed

Three models testing the real programs found it.

**How it showed.** A member that was paused for 9 s went on in its own slot. Its block left out 13 to 16 confirmed blocks, and the others built on it.

**Cause.** The tip came from the clock, but `ready` and `slots_to_fill` from repair's last step before the pause. And `slots_to_fill` counted a block only once its first bytes had come.

**Fix.** A yes needs the waiting packets judged, an answer from the last 2 s, new lists after a silence, and the newest block that most partners name. `Produce` chooses its parent in the same way. See [the rule and its cost](../evidence.md).

**Tests.** `old_parent_after_outage.py`, with a pause and with a cut of 2.8 s, and `after_a_pause_only_new_lists_count`.
