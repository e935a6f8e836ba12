# 125: `forward-to` never gets the proof of an equivocation

Status: open

Found by a model testing the connectors (`forward_to_drops_equivocation.py`). A node reports a conflict and abandons the slot. The node that it forwards to, which has no peers, delivers the block and reports nothing.
The same holds for `overlap` and `parity_overlap` when the evidence uses an index twice.

**Cause.** Each index of a slot is relayed once, so the rival fragment stays behind. Proofs travel only by the peer protocol.

**Options, from reading. Neither was built.**

1. Send each first proof to `forward-to` once it is logged. That is a few lines, but one of its fragments has been sent before, and the audit rightly checks that none comes twice.
2. Let the owner pass on, for each slot, the first rival fragment and the first data and parity fragment whose index another set has taken, to `forward-to` only. None of them has been sent, unless its set was dropped and opened again,
   which must be left out. The simulator and one pipeline test name relayed fragments by position or index, and must learn to tell versions apart.

The second is the one to build.
