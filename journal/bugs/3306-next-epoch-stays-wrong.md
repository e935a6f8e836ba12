# 3306: a wrong next epoch is corrected only after it has begun

Status: fixed

Found by a model testing the fixes of the tip, epochs and observers.

**How it showed.** `next_epoch_stays_wrong.py`. The RPC misnamed the next epoch's leaders for 3 s, 40 s before the turn. The node lost that epoch's first 12 blocks.

**Cause.** The node asked again only for the current epoch, first 4 s after its turn.

**Fix.** It asks for the next one at the same doubling waits, and also whenever the slots before the turn have halved, at least 4 s apart. Slots count and not time, so a chain that halts before a turn causes no stream of calls. The RPCs must agree, as in bug 3301.

**Tests.** `the_next_epochs_leaders_are_corrected_before_it_begins`, and the script.

**Cost.** About 3 MB more from each RPC every 10 minutes, and about eight more such calls before a turn. An RPC that is mended only in the last seconds is still heard after the turn.
