# 2202: an RPC that falls behind while no blocks come makes the node refuse all later ones

Status: fixed

Found by a model testing epochs and the RPC.

**How it showed.** `rpc_falls_behind_unseen.py`. The feed broke for 16 s, while the RPC moved at 0.4 of the chain's pace. The node refused all 206 blocks after that.

**Cause.** A tip counted as fresh whenever it had moved, however little, unless signatures were ahead of it. Past `window-ahead`, none could get in.

**Fix.** The window's head covers all the time that the RPC has not made up since a block last came on time. The tail and the endings don't wait for that. [The rule](../what-bears-out-a-tip.md) has the rest.

**Tests.** `an_rpc_that_falls_behind_during_a_break_costs_no_later_block`, the seeded test beside it, and the script.

**Cost.** While no blocks come and the chain is slower than `slot-ms`, the head keeps widening, as under a silent host.
