# 781: leaders who sign early move a lone node's tip

Status: fixed

It is what [bug 780](780-early-signers-during-a-tips-trial.md) left, and was in no release.

**Trigger.** A node without peers has started with `--rpc`, and blocks have not yet come for a window's time. Two leaders who lead over a third of some window within the next 2,048 slots sign their slots there.

**How it showed.** `early_signers_after_start.py nodes=1 judge=tip`. The tip moved to those slots and stayed until the chain got there.
`status` called the sound RPC behind, and named a missing ancestor. With one such leader the tip stayed right, but `status` warned of a wrong tip.

**Cause.** By signatures alone, this looks like an RPC that has lagged from its first reply. And `status` took the highest slots for the newest.

**Fix.** The two cases differ in when the fragments come. A sound RPC names a slot just as its first fragment arrives. While that holds, whatever is signed past the RPC's window
counts as early, and the tracker leaves it out (`slots_signed_early`). It stays early through a halt. During a trial, a lag is believed only after `window-ahead`'s time, so an honest leader has a turn first.
`status` looks for missing ancestors only up to the window's end, and warns of a wrong tip only if the block that came last is off too.

**Options not taken.** The first proposal asked for a third of the leaders at the RPC's slot. That takes 20 s, and is no harder to fake than one slot: anyone can send old blocks in step with a lagging RPC.
So the fix makes that fake harmless. The node goes on admitting half a window past the "early" slots, and the real chain's blocks all come (`wrong_rpc_costs_blocks.py how=replayed`). Only its tip stays with the RPC until the replay stops.

**Cost.** A first RPC's lag shows in `status` 6.4 s later. If no honest block comes in the 6.4 s after the early ones, the tip still moves, and comes back with the next. No slot ends meanwhile, by bug 780's fix.

RPCs that lag further than a trial reaches are [bug 782](782-every-rpc-lags-from-the-start.md).
