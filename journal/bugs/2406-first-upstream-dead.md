# 2406: while the first upstream is dead, no other can mend a wrong leader

Status: fixed

Found by a model testing observers.

**How it showed.** The second upstream's schedule was wrong and then mended. The observer kept the wrong leaders, also after a restart, and lacked those turns' blocks.

**Cause.** Only the first upstream in the setting could replace stored leaders.

**Fix.** The observer stores which upstream gave, or confirmed, the leaders of each slot. An upstream may replace its own and those of later ones. A later one also waits up to 10 s for an earlier one, so that a quick wrong key does not count meanwhile. Letting the first that is alive replace anything would have been less code, but a wrong second would then undo a right first as soon as that restarts.

**Test.** `an_upstream_may_mend_its_own_leaders_and_never_those_of_an_earlier_one`, and `mended_upstream_ignored.py` with and without a restart.

**Cost.** One more file, `upstream-notes`, which older releases ignore. Leaders that they stored count as the first upstream's. A first upstream that is silent delays new leaders at a start by 3 s.
