# 56: History once lacked a version of a split block

Status: open

Found by the simulator.

**Trigger.** Not known. Two simulator seeds showed it at 8faadc0.

**How it showed.** History lacks one version of a block that has two.

**Cause, by reading.** None was found. Seeds 86102 and 87819 pass since later fixes changed their timing: see [the last seeds of 0.5.0](../last-seeds-of-0.5.0.md).

**Proposed fix.** Trace both seeds at 8faadc0, and see whether today's code still has the cause. Nobody has tried it yet.

**Test.** There is none. The two seeds pass on later code, and no other way to show it is known.
