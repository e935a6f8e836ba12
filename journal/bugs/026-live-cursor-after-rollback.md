# 26: an early `live` cursor misses a rollback

Status: fixed

**Found by** a model testing the clients, and another reading the code for hangs.

**How it showed.** A consumer started `live` while a slot was open, and kept its first cursor. The folder went back to an older copy. The resume had no
`log_changed`, and 7 to 11 blocks got no event. With larger blocks it got a false `too_old`, or with `gap_if_too_old` a pool thread spun for ever and SIGTERM did nothing.

**Cause.** Three mistakes. The cursor's `next_seq` is at the start of the open slots' backlog, but it also knows how slots ended up to the log's end, and only
`next_seq` was compared with the log. `Trimmed` also stood for "this range does not fit". And the loop that skips a trim had no test of progress.

**Fix.**
- While it reads its backlog, a live cursor keeps the mark of the run in which it began, and it belongs to a log only if that run reaches the backlog's end.
- `cut_off` in select.rs says `Trimmed` only if the oldest checkpoint shows that the slot had begun. Any other misfit ends that one slot as `lost`.
- The skip is repeated only after a further trim.

**What would not have worked.** The report proposed to compare `until_seq` with the run of the cursor's mark. But an open slot can be older than a restart. The mark
was then the earlier run's, and an unchanged log would have counted as changed. That is why the mark is held. A cursor of 0.5.0 in that state does get
a needless `log_changed`, and loses nothing by it.

**Tests.** `a_live_cursor_notices_a_rollback_into_the_backlog_of_its_open_slots` and `a_cursor_that_does_not_fit_its_log_loses_one_slot_and_goes_on`. Each was seen
to fail with its fix taken out. The loop's guard has no test of its own, since no known input reaches it any more.

**Scripts.** live_cursor_after_rollback (both forms) and live_cursor_after_restore pass.

**Cost.** None.
