# 662: an RPC that stays wrong puts the window in the wrong place

Status: open

It is what [bug 650](650-rpc-far-ahead.md) leaves. A model that tested `--rpc` found it.

**Trigger.** The RPC's slot stays far ahead for longer than `window-behind`. By reading, so does one that jumps while no blocks come, or a first tip from an RPC that lags by over 6.4 s and calls itself healthy.

**How it shows.** The node refuses the chain's fragments until `SetTip` moves the tip back, or the lagging RPC catches up. A lone node does not get those blocks again.

**Cause.** Only fragments inside the window can outweigh the RPC, and no packet may move the window.

**Proposed fix.** None was tried. Let the tip fall back once every RPC is far below it and no leader has borne it out.
