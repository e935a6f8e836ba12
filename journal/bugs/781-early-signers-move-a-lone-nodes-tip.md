# 781: leaders who sign early move a lone node's tip

Status: open

It is what [bug 780](780-early-signers-during-a-tips-trial.md) leaves. Members don't have it.

**Trigger.** A node without peers has started with `--rpc`, and blocks have not yet come for a window's time. Two leaders who lead over a third of some window within the next 2,048 slots sign their slots there.

**How it shows.** `early_signers_after_start.py nodes=1 judge=tip`. The tip moves to those slots and stays until the chain gets there. Consumers get the early blocks at once.
`status` calls the sound RPC behind, and names a missing ancestor. With one such leader the tip stays right, but `status` warns of a wrong tip. A consumer that was reading gets every honest block on time.

**Cause.** By signatures alone, this looks like an RPC that has lagged from its first reply (`test_rpc_tip` in `tracker/rpc_tip.rs`).

**A fix to try.** Once over a third of the leaders keep signing at the RPC's slot and pace, take back the tip's age, and leave the slots past the window out of `WindowTracker::follow`.
Someone who sends old blocks again could then hold a node at a lagging RPC's slot, so that needs its own test.

**The other side of it,** from reading alone. No trial is both wide and safe, so a lone node refuses the newest slots if its RPC calls itself healthy and lags by over 2,048 slots from its first reply.
So do members if two thirds of them start on RPCs that lag by over `window-ahead`.
