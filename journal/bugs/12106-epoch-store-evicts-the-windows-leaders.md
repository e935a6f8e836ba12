# 12106: the epoch store evicts the window's own leaders

Status: fixed

Found by a model testing several proposers.

**How it showed.** With 16 seats and 2,500 validators, a wiped member was given the previous, the current and the next epoch. All three calls said Ok, but the third deleted the first, and the member lacked 1,472 of its window's 1,920 blocks. At each turn the next epoch was refused as `invalid`, which a host does not retry. With 32 seats, a new observer's furthest pieces pushed out the tip's own.

**Cause.** The store held 8 MiB of leaders, which is only two of the longest epochs. And since [bug 2206](2206-a-full-store-of-epochs-stops-a-node.md), a node without a tip let any later epoch push out any earlier one.

**Fix.** One rule, in `crates/epochs/src/room.rs`. Three epochs of any size fit. Without a tip none goes. The store may grow to twice its size while it has no tip or an old one, and for an epoch that is due. "No room" is `not_stored`.

**Tests.** `the_previous_the_current_and_the_next_epoch_fit_however_long_they_are` and `no_epoch_goes_before_there_is_a_tip_and_one_that_finds_no_room_can_be_given_again`.

**Cost.** Leaders can take 13 MB with the largest epochs, in place of 8 MiB, and twice that while the reserve is in use. A host that gives over 512 epochs before its first tip must now set a tip to go on.

**Option not taken.** To refuse at the usual size while there is no tip would bring bug 2206 back: after `log reset` the store is full, and an RPC's tip waits for its epoch. The reserve is what ends that wait.
