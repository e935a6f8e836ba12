# 2702: a clean stop during a stall drops sets that have k positions

Status: fixed

Found by a model testing disk stalls.

**How it showed.** The disk hung while 130 MB of blocks came, and SIGTERM came before it was back. The node logged 3,330 `drop` events for sets that it could have recovered.

**Cause.** Sets wait for their recovery while the reports have no room, and a stop dropped them with the incomplete ones.

**Fix.** A stop first recovers every set that waits. That needs no room, since each set gives back the memory that its report takes.

**Tests.** `a_clean_stop_during_a_stall_recovers_the_sets_that_wait_for_room`, and `stop_in_stall.py`.

**Cost.** Such a stop takes as long as those sets take to log. Sets that came as data alone were left to [bug 3111](3111-stop-drops-data-alone.md).
