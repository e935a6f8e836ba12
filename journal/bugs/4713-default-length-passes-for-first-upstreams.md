# 4713: the default slot length passes for the first upstream's

Status: fixed

Found by a model fixing [4712](4712-unset-slot-ms-stays.md). It shows without that fix too.

**How it showed.** An observer started with `slot-ms = 800` and two upstreams of 200 ms, of which the first never answered. After a restart without the setting, it had 400 ms. A reload gives the same.

**Cause.** A node that has no upstream's lengths takes the default, and a start stores it in `upstream-slot-ms`. Lengths of unknown origin count as the first upstream's, so the second may only add to them.

**Fix.** A start that finds no stored lengths notes that no upstream gave the default, as for the lengths of a dropped upstream.

**Wrong try.** It first did so where `stored_timing` gave nothing. But that reads a missing file as the default.

**Not taken.** To let any upstream replace a default of unknown origin needs no note. But in an older release's folder, those 400 ms may well be the first upstream's.

**Cost.** One more small write at such a start. After the reload, slots last 400 ms until an upstream's next answer.

**Tests.** `unset_slot_ms_stays.py ms=200` and `right_slot_ms_taken_out.py`. Both failed before.
