# 2103: a restarted observer serves before it has the new epoch, and denies blocks

Status: fixed

Found by a model testing observers, at 6c29d806.

**Trigger.** An observer is down while the chain enters an epoch that it has not stored.

**How it showed.** It said that it had caught up. For half a second History gave the gap `unscheduled`, and fetch failed, for blocks that its upstream held.

**Cause.** That of [bug 2101](2101-ready-before-its-leaders.md): its upstream's newest block had no known leader, and so was no debt.

**Fix.** The same. An observer catches up by the same code as a member.

**Tests.** `a_node_waits_for_the_epoch_of_its_peers_newest_block_unless_its_host_is_replaying` fails without the fix. The script is `ready_before_new_epoch.py`.
