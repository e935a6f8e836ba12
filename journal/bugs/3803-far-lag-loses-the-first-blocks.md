# 3803: a start on RPCs that lag far loses 6.4 s of blocks

Status: fixed

It is the cost of [bug 3003](3003-a-slow-chain-clock-opens-the-window.md)'s fix. A model that compared the manual with the contract named it.

**Trigger.** Every RPC calls itself healthy, but is over 256 slots behind at the start, and the node's peers start on such RPCs too. For a lone node it takes over 2,048 slots.

**How it shows.** `far_lag_loses_first_blocks.py`. Three members, 600 slots behind, were ready but refused 13 of the next 30 blocks. At 100 slots they lost none.

**Cause.** Only the chain's clock shows such a lag, and it may be wrong itself. So the node first waits 6.4 s for a block that is on time by the RPC. Until one could have come, the true leaders beside a lagging RPC look like early signers beside a slow clock.

| Try | Verdict |
| --- | --- |
| Open the far slots at once, until a block is on time or too many come (fea4f3f9) | No block was lost. But in `slow_chain_clock_opens_window.py` one leader got 840 future blocks delivered, up to 3,800 slots ahead. Removed. |
| Keep the refused packets until the wait is over | Not built. They are 2 GB at full load, and unchecked, so a forger could crowd out a smaller store. |

**Why no window can do it.** Take the first far block after a start. It is the true leader's beside a lagging RPC, or an early signer's beside a slow clock, and the node has heard the same in both cases. It must deliver the first and never the second, so it can neither admit nor refuse that block. Only keeping it is right.
Staying unready for those 6.4 s would pass the script, and lose the same blocks.

**Fix.** The node [holds the far packets](../holding-packets.md) that their leaders have signed. When the wait is over, the window of that moment admits or refuses them.

**Cost.** Those blocks come up to 6.4 s late. What does not fit in half of the sets' memory is turned away, with an `overload` event.

**Tests.** The script, also with `early=300` for a leader who tries to crowd the others out. Both failed before. Bug 3003's script still passes.

**Since 0.8.** The node [reports and repairs those slots](../trusting-the-rpc.md) instead. `far_lag_names_missed_slots.py` tests that.
