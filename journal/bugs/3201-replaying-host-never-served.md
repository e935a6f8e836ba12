# 3201: a replaying host and its node wait for each other for ever

Status: fixed

Found by a model checking a record of clients' requests, at 4fbcbcee.

**Trigger.** The host learns epochs from blocks, and sets the tip to the slot that it has replayed. The node restarts after its stored epochs have run out, or first starts just after an epoch's turn without the last epoch.

**How it showed.** The node refused consumers with "it needs that epoch" for as long as the test ran, which was seven windows.

**Cause.** The fix of [bug 2101](2101-ready-before-its-leaders.md) stops the clock of catching up while leaders are missing. It guessed that a replaying host can be told by a window that does not reach the peers' blocks. But a stored tip's window reaches the present, and a standing tip's never leaves the old epoch.

**Fix.** A node that this wait has held up for 5 s answers all calls of consumers, and stays unready. History, fetch and Follow are included, since a host may need them to get past a gap. If it lacks other blocks too it waits 30 s first, and no longer.

**What would not do.** To serve only while nothing but leaders is lacking: one withholder could then keep up the deadlock. To let the wait run out: the node would be ready without its window, which is bug 2101.

**Tests.** `a_node_that_waits_for_an_epoch_lets_its_host_read_though_a_peer_withholds` fails without the fix. The scripts are `replaying_host_never_ready.py` and `snapshot_after_turn.py`.

**Cost.** Such a host starts 5 s later than before bug 2101's fix. If an RPC takes over 5 s for a schedule, consumers get in before the window is there, while `/ready` still fails.
