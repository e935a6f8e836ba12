# 381: a conflict that is found behind the window never reaches a `forward-to` node

Status: open

The fix described here is commit f3633f1, which was reverted with its tests. With it, the audit's `splits` saw 28 fragments relayed twice, probably since 381's fix sends a fragment once alone and once inside a late proof. The other four fixes shared that commit. To put them back, take the mended test of 384 from 4d727de.

**Found by** a model testing the core. It was in 0.5.0 too.

**How it showed.** A leader signed two versions across a cut that outlasted the window. The member reported `equivocation`. The node behind its `forward-to`, which had the first version from it, never did.

**Cause.** Only the workers passed evidence on. Four ways to the ledger go round them: a comparison with a peer, a peer's proof for an ended slot, a late block that contradicts the log, and a packet that is too old.

**Fix.** All four go through `Evidence`. If the ledger logs a proof, its fragments go to spares and `forward-to`, less those of sets that the log has whole. A proof is logged once, so a loop of forwarders dies out.

A first idea was to watch the count of conflicts. That also counts a repeat that logs nothing, which two forwarders would have passed back and forth.

**Tests.** `a_proof_from_behind_the_window_is_forwarded_without_the_logged_version` and `a_later_packet_of_an_old_rival_set_is_judged_and_forwarded` fail with their planted fault. `late_proof_not_forwarded.py` failed before, and passes.

**Cost.** A node that forwards reads a set for each fragment of such a proof. A fragment of an unfinished set can go out once by itself and once in a proof, since the marks name indices and can't tell versions apart.
