# 350: a `gap` of version 0.2.0 comes again as news

Status: fixed

**Found by** a model testing upgrades, as a lead. Its script, `upgrade_diff.py old=0_2 seed=2`, showed it again.

**How it showed.** A cursor of 0.2.0 that went to another node got its gaps again, without `maybe_had`. And with a `window-behind` of 16 or less, the upgraded node logged one of its own old gaps a second time.

**Cause.** Such a cursor lists only the slots that had a verdict, and [38](038-old-cursor-second-gap.md) reads its gaps back only from its own log.
The log took on its old gaps only up to 16 slots below its newest, in case that one was signed early and a wrong clock had named the slots under it.

**Fix.** On another log, a gap below such a cursor's newest slot has `maybe_had`. The log leaves out those 16 slots only if its old gaps reach as far as the newest, as a wrong clock's do.
Giving these holes to the cursor's doubts was not tried, since the new log settles a doubt by its own ending, which this consumer may never have had.

**Tests.** `on_another_log_a_cursor_of_version_0_2_0_gets_its_gap_again_only_in_doubt` and `a_released_versions_gap_just_below_its_last_block_is_not_logged_again`, both seen to fail before the fix.
The script then still failed, for [351](351-ranges-after-an-old-gap.md).

**Cost.** One byte in some cursors. A fill leaves such a gap to its consumer, though it fetches a block that the node announces there.
