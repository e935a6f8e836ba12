# 13953: an old peer's proof against a far link holds up a starter

Status: fixed

Found by a model testing the fix of [bug 12007](12007-a-long-halt-ends-a-chain.md), which caused it.

**How it showed.** Beside ac700273, one block stated the greatest parent offset, and that slot held another block. A restarted member was ready only after 30 s, and running ones dropped the old peer for withholding.

**Cause.** The old peer offered a `parent_root` proof, which this release no longer takes. It is the same mistake as [bug 12210](12210-starter-awaits-parent-proofs.md).

**Fix.** Offers of that proof are left out for a slot whose own sets state that offset.

**Test.** `old_peers_far_proof_holds_starter.py`.
