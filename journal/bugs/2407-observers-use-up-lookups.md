# 2407: some observers use up the lookups, and keep another from the chain's block

Status: fixed

Found by a model checking the journal's leads.

**How it showed.** Programs at ten observers kept fetching unknown blocks while a member was down. An eleventh's follower still lacked the chain's version of a slot after 40 s.

**Cause.** Eight lookups went to whoever asked first, and one that waited for the dead member kept its place.

**Fix.** Lookups queue for the eight turns, and an asker has at most two in that queue, so askers alternate. A turn lasts 62.5 ms for each peer that is asked, however long those take. That keeps the old bound of 128 vain calls a second. The peer that gave a block's last sets is asked for the next without a turn.

**Test.** `lookups_that_wait_for_a_silent_member_keep_no_observer_from_its_block`, and `observers_use_up_lookups.py`.

**Cost.** Up to 16 lookups of each asker may wait at once. They hold no sets, and the sets of only eight are kept.
