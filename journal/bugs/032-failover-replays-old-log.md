# 32: after a failover, a `live` consumer is given the other node's whole older log

Status: fixed

**Found by** a model testing the clients.

**How it showed.** A consumer began at slot 1065 on a node that had just joined. After a failover it got blocks 1001 to 1039 and a `gap`, before any live block.

**Cause.** The cursor held which slots its first log had ended, and not where the consumer began. A slot that the first log never had counted as news.

**Fix.** The cursor holds the time of its start beside its first slot. While it reads what another log had when it arrived, a slot that is below the start, and was logged before that time,
ends in silence, as it would have at a start on that log. Its conflicts and drops, and a `restart` or `overload` of that time, are left out too. The same holds for `oldest`, whose start is its first range.

**Options.** By slot alone, an older block that the second node fetched after the consumer began would be hidden, though a live consumer is promised each block that is logged later. By time alone,
a wrong clock would hide slots that are owed. With both, a wrong clock can only change which slots from before the start come, or leave out a `restart` or `overload` that it dates before the start.
A cursor of an older release has no such time, so the time of its last event stands in.

**What failed.** Simulator seed 579 broke the first version. A consumer began on an empty log while the clock was 300 s fast, so its first slot and its time were both in the future, and the next log hid a block from it.
A start that no block has borne out now hides nothing. Such a consumer, if it moves before its first event, does get the other log's older blocks.
`a_fast_clock_at_a_start_on_an_empty_log_hides_no_block_of_another` was seen to fail without that.

**Test.** `an_older_log_gives_nothing_from_before_the_start_but_what_it_logs_later`, seen to fail with the fix taken out.
`no_history_of_faults_gives_a_repeat_a_splice_or_a_slot_left_open` let its consumer begin at a random moment, and then wanted every slot of an older copy. Its consumer now begins before the first fault, and the checks are the same.

**Script.** live_failover_replays_old_log passes.

**Cost.** It shares the cursor's new part with [27](027-false-too-old-on-failover.md).
