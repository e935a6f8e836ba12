# 27: a failover to a full log hangs on a false `too_old`

Status: fixed

**Found by** a model testing the clients.

**How it showed.** `tail --live A B` went round between the two for as long as A was down, though B had every block that it lacked. An up-to-date cursor got `too_old`
on B in 1 of 60 tries, and always if it was saved from the first batch and used 2 s later.

**Cause.** On another log a cursor starts at the oldest segment, which is the next to go. A trim there was forgiven only within the runs before the present one, and
a node that has run for longer than its log reaches has none. Also, the slot that the last trim had cut into was unknown to the cursor, so its next range meant `Trimmed`.

**Fix.** The cursor notes where the log ended when it arrived (`arrived_at_seq`). Up to there a trim is judged by slots: it is a loss only if the consumer lacks a slot that
ended in the trimmed part. A cut slot from before the consumer's start is left out ([32](032-failover-replays-old-log.md)). A cut fork that the consumer is past ends as `lost`.

**Options.** Closing all slots that are open at the oldest checkpoint, as the report proposed, would silence a fork that a later block may descend from.
Stretching `Backlog::Shared` to the log's end would have needed no new field, but it filters `restart` and `drop` by the clock, and a clock that was set back would then hide those of the present run.

**Tests.** `a_trim_of_what_the_consumer_had_from_another_log_costs_nothing`, `a_slot_that_the_other_log_has_trimmed_a_part_of_makes_no_cursor_too_old` and
`a_fork_that_only_the_other_log_saw_and_has_trimmed_a_part_of_is_lost`. Each was seen to fail with its fix taken out.

**Scripts.** failover_stuck_on_cut_slot and failover_false_too_old (`how=resume`, and `how=race` three times) pass.

**Cost.** Cursors have a new part of about 16 characters. A node of 0.5.0 reads past it, and drops it.
