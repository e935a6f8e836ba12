# 2206: a full store of epochs stops a node for good

Status: fixed

Found by a model testing epochs and the RPC.

**How it showed.** `full_store_takes_no_epoch.py`. After 25 to 35 of Solana's epochs the store is full. The node then refused each new epoch, and so every block, if its log had been reset or its host had set the root only once.

**Cause.** No epoch could go that the window's tail reached. That tail is slot 0 without a tip, and a root or a silent host holds it for ever. An RPC's tip also waits for its epoch, so neither came.

**Fix.** Only the regular window counts against the current epoch and the next two (`Epochs::needed_from`). Without a tip, the oldest goes. Any other epoch still takes nothing from the root.

**Tests.** `a_full_store_has_room_for_the_coming_epoch_without_a_tip_and_with_an_old_root`, and the script.

**Cost.** A root that is a whole store of epochs old loses its oldest epoch, so blocks of that one are no longer fetched.

**Option not taken.** Bounding the root by the log's start passes the script. But a node that refuses its epoch logs nothing more, so a log that had not yet been trimmed past the root never would be.
