# 2101: a member that starts just after an epoch's turn is ready without most of its window

Status: fixed

Found by a model testing epochs, at 6c29d806.

**Trigger.** A member first starts within a window after an epoch has turned, or restarts after its stored epochs have run out. Its RPC takes a second for a schedule.

**How it showed.** It was ready without 43 of the window's 53 blocks, and after the restart with none of 69. Ten blocks that left the window before their leaders came ended in a `gap`.

**Cause.** Repair dropped each offer of a slot without a known leader. A peer that offered only such slots owed nothing, and so counted as matched.

**Fix.** While a node catches up, it sets such offers aside. The peer is not matched meanwhile, and the window stays open for them. When the leaders come, the offers are owed like any others.
The rule is in catching up, so it holds for every source of epochs, and for spares and observers.

- A liar gains only the 30 s that any withholder gets. That wait stops running only if the peers with such offers are too many to be liars.
- The wait ends once all those slots have left the window, since a host may never give an old epoch.
- A block past the schedule's end counts only if the node's window may reach it. A host that replays an old epoch needs blocks before it can name later leaders, and would otherwise wait for ever.

**What would not do.** To ask that a third of the members offer such slots before waiting at all: a node has at most 16 partners, so among thousands it would never wait.

**Tests.** `a_node_is_not_ready_until_it_has_the_leaders_and_blocks_of_its_peers_window` and `a_node_waits_for_the_epoch_of_its_peers_newest_block_unless_its_host_is_replaying` fail without the fix. `a_liars_unscheduled_blocks_keep_no_node_unready` guards the other side. The script is `ready_before_leaders.py`.

**Cost.** A start takes as much longer as the leaders do. A node whose schedule has run out while its peers go on stays unready, and refuses consumers, until it gets the epoch.
