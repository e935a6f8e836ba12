# 4713: the default slot length passes for the first upstream's

Status: open

Found by a model fixing [4712](4712-unset-slot-ms-stays.md). It shows without that fix too.

**How it showed.** An observer started with `slot-ms = 800` and two upstreams of 200 ms, of which the first never answered. After a restart without the setting, it had 400 ms. A reload gives the same.

**Cause.** A node that has no upstream's lengths takes the default, and a start stores it in `upstream-slot-ms`. Lengths of unknown origin count as the first upstream's, so the second may only add to them.

**Fix.** None tried yet. The node must note that no upstream gave the default, as it does for the lengths of a dropped upstream.

**Tests.** `unset_slot_ms_stays.py ms=200`.

Since bug 4712's fix, a reload shows it too, where only a restart did. `right_slot_ms_taken_out.py` has that case.
