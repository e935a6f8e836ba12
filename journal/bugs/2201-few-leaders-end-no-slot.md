# 2201: with `--rpc`, no slot ends while under a third of the leaders are heard

Status: fixed

Found by a model testing epochs and the RPC.

**How it showed.** `few_leaders_no_endings.py`. Three members led a quarter of the slots, on a sound RPC. None of 71 owed slots got its `gap`, an unfinished one never expired, and the window began at slot 0.

**Cause.** The fix of bug 662 believed an RPC's tip only as far as a third of all leaders had signed.

**Fix.** Failing that, most of the leaders who are heard bear it out. [The rule](../what-bears-out-a-tip.md) says how, and what failed. The first tip's trial now ends on such a chain too.

**Tests.** `owed_slots_end_however_few_leaders_are_heard_and_two_move_the_windows_tail`, the seeded test beside it, and the script.

**Cost.** If an RPC leads and most leaders who are heard sign along with it, a gap can name coming slots.
