# 2102: a member that is wiped near an epoch's turn is ready without its window

Status: fixed

Found by a model testing clusters without a peer list, at 6c29d806.

**Trigger.** A member loses its disk before an epoch's end, and starts after it. Its host gives the current epoch and the next, as the manual said.

**How it showed.** It said ready, and its consumer never got the 15 blocks before the turn, which all peers held.

**Cause.** That of [bug 2101](2101-ready-before-its-leaders.md). Besides, the manual did not ask hosts for the last epoch.

**Fix.** By the same rule the node stays unready, and `status` names a slot whose leader it needs. The manual now asks for the last epoch too.

**Tests.** `the_wait_for_an_old_epoch_ends_when_the_window_has_left_it` fails without the fix. The script is `wipe_after_epoch_turn.py`.

**Cost.** With a host that does not give the last epoch, such a start takes up to a window longer. Those blocks can't be checked, so they still don't come.
