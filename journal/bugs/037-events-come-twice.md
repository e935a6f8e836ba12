# 37: `restart` and `drop` come again after failing back, and conflicts past 32 slots

Status: fixed

**Found by** a model testing the clients, and another checking a record of requests. The conflicts were a known limit.

**How it showed.** `tail A B` moved to B and back, and printed A's `restart` and `drop` events again. After a move, 8 of 40 conflicts came twice.

**Cause.** A cursor knew only its present log, so a log that it came back to was new. And it remembers the conflicts of 32 slots, but stated older ones as news.

**Fix.** A cursor keeps the mark and `seq` at which it left its last four logs, and goes on from there, with no clock involved. A conflict of a slot that it has forgotten has the new field `maybe_had`.
[28](028-fill-believes-a-doubt.md) shows why a bounded cursor can't be exact.

`restart`, `drop` and `overload` have `maybe_had` too. It is set where only two clocks say that the event is new, and on what a log had before the consumer came, once its cursor has forgotten a log or a node of 0.5.0 has rewritten it. So no repeat is stated as fact.

**What no design can do.** Take a report from an earlier run of a log that the consumer has never read. Whether it came after the consumer's last event is a question of two clocks, so a slow one can leave it out.
Giving all such reports would repeat a whole log's at each restore from a backup, and give events from before the consumer's start. No other kind of event can be hidden so.

**Tests.** `coming_back_to_a_node_repeats_none_of_its_events_and_hides_none`, `a_restart_that_may_be_a_repeat_says_so` and `a_conflict_that_may_be_a_repeat_says_so`. Each was seen to fail with its fix taken out.

The simulator and the audit compare one event across consumers, and now leave `maybe_had` out of that. Seed 975 showed the need.

**Scripts.** Both failback_repeats_events pass. failover_repeats_conflict counts a marked conflict as a repeat. A copy that excuses only those passes, and fails on 0.5.0. `only_the_conflicts_that_a_cursor_has_forgotten_come_again_and_each_is_marked` replaces it, on real processes: of 40 conflicts exactly the oldest 8 come again, each marked, and of 30 none. A `tail` that went round six real nodes got the first one's `restart` again, now marked.

**Cost.** About 18 characters of the cursor for each log left. A failback no longer reads the log from its start.
