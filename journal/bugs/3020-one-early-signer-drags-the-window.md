# 3020: one early signer drags the window ahead for ever

Status: fixed

Found by a model testing the fix of [bug 782](782-every-rpc-lags-from-the-start.md).

**How it showed.** `early_signer_drags_window.py`. The chain's clock was 6 s slow, and one leader kept signing the furthest of its slots that the window admitted. After 20 s, a member's window ended 7,000 slots past the tip. A lone node's did so with a right clock.

**Cause.** For bug 781, a node with a trial admits half a window past the newest early slot, in case that is the real chain. Nothing bounded that.

**Fix.** It reaches no further than the trial itself: the lag that the chain's clock showed, or 2,048 slots on a lone node.

**Tests.** `early_signers_cannot_push_the_window_past_its_trial`, and the script.

**What is left.** While such a leader goes on, the window keeps that reach, since it looks like a chain beside an RPC that lags.
