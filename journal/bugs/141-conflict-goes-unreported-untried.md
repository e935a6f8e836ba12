# 141: a second version after the window is not looked at

Status: fixed

It was a known limit of 0.5.0, and a model showed it on real nodes.

**Trigger.** A second version of a block comes by UDP after its slot has left the window.

**How it showed.** No `conflict` is reported.

**Cause, by reading.** Packets outside the window are refused, which the contract allows.

**Fix.** Each worker keeps a few such packets, and the pool checks their signatures and holds them against the slot's logged sets. A proof is logged as one from a peer is, and spreads in the same way. The packets still count as `too_old`.

**Tests.** `a_second_version_that_comes_after_the_window_is_reported` failed without the fix. `conflict_goes_unreported.py how=closed` passes.

**Cost.** Up to 2% of a core for each worker while old packets come. A flood of them can crowd the evidence out, and after a trim nothing can be done.
