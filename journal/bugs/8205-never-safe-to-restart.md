# 8205: among four leaders a restart is never safe

Status: fixed

Found by a model that ran a chain from the manual.

**How it showed.** The manual said to wait until `status` calls a restart safe. That takes 125 s without an own slot, which never comes among a few leaders. Nothing named the best gap, or showed whether the slots after a restart had landed.

**Fix.** `keelway wait-restart` waits for a gap of two minutes, or names the longest of the next half hour, and waits for that one with `--best`. `status`, two metrics and an alert count the key's own slots that landed and that were missed.

A slot counts only once most of the newest 16 blocks descend from it, or from a block that passes over it. One child would let any leader raise another's alert.

**Tests.** `the_gap_for_a_restart_is_the_first_long_one_or_else_the_longest`, `a_slot_has_a_fate_only_once_most_of_the_newest_blocks_agree` and `an_operator_sees_missed_slots_and_the_best_gap_for_a_restart`.
