# 141: a second version after the window is not looked at

Status: open

It was a known limit of 0.5.0, and a model showed it on real nodes.

**Trigger.** A second version of a block comes by UDP after its slot has left the window.

**How it showed.** No `conflict` is reported.

**Cause, by reading.** Packets outside the window are refused, which the contract allows.

**Proposed fix.** Check old packets at a limited rate while the log keeps their slot. After a trim nothing can be done. Nobody has tried it yet.

**Test.** `conflict_goes_unreported.py how=closed`, in testing/known-issues/scripts. CI runs it and expects it to fail.
