# 3003: a slow chain clock opens a member's window without bound

Status: fixed

It came with the fix of [bug 782](782-every-rpc-lags-from-the-start.md), and was in no release. A model that tested that fix found it.

**How it showed.** `slow_chain_clock_opens_window.py`. The RPC was sound, but the chain's clock was a day slow. The window ended at slot 272,638 for a tip of 1,114. One leader sent a block for each of its future slots, and honest blocks then took 21 to 30 s.

**Cause.** The first tip's trial reached as far as that clock said, for a whole window's time, whatever the blocks showed.

**Fix.** A lag of up to 256 slots, twice what Agave calls healthy, goes on trial at once. A greater one does so only after `window-ahead`'s time without a block that is on time by the RPC.
Such a block ends it, and so do more far slots than a chain can have made.

**Tests.** `a_slow_chain_clock_opens_no_slot_while_blocks_come_on_time`, `a_flood_closes_what_a_slow_chain_clock_has_opened_on_an_idle_chain`, and the script.

**Cost.** If every RPC calls itself healthy and lags by over 256 slots at the start (2,048 on a lone node), the node refuses the newest slots for its first 6.4 s. Bug 782's test of such a lag now waits for that.

**Option not taken.** A second window around the dated slot needs an eighth of the lag on either side, since the pace is not known. For a day, that is 54,000 slots.
