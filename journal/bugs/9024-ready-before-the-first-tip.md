# 9024: a lone node is ready before its host's first `SetTip`

Status: open

This is what is left of bug 9020.

**Trigger.** A node without peers has `tip = "host"` and a schedule with slot 0, and its host has not yet set the tip.

**How it shows.** `/ready` says 200, though the node refuses the blocks of a chain that is further on. The contract says that no node is ready without a tip.

**Why it stays.** Slot 0 is the documented tip until the first call. Hosts and test rigs, such as that of `cursor_forgets_parent.py`, wait for such a node to be ready before they set its tip, and would wait for ever.

**A fix to try.** Make it unready only once it has refused an authentic fragment as too far ahead.
