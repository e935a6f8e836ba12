# 381: a conflict that is found behind the window never reaches a `forward-to` node

Status: fixed

**Found by** a model testing the core. It was in 0.5.0 too.

**How it showed.** A leader signed two versions across a cut that outlasted the window. The member reported `equivocation`. The node behind its `forward-to`, which had the first version from it, never did.

**Cause.** Only the workers passed evidence on. Four ways to the ledger go round them: a comparison with a peer, a peer's proof for an ended slot, a late block that contradicts the log, and a packet that is too old.

**Fix.** All four go through `Evidence`. If the ledger logs a proof, its fragments go to spares and `forward-to`, less those that the log or the [marks of old slots](../marks-of-old-slots.md) know to have gone.

**What failed.**
- A first idea was to watch the count of conflicts. That also counts a repeat that logs nothing, which two forwarders would have passed back and forth.
- Commit f3633f1 left out only the fragments of whole logged sets. A fragment of an unfinished set then went once alone and once in the proof. The audit's `splits` saw 28 repeats, and d39f053c reverted it, with the fixes of 380 and 382 to 384.

**Tests.** `a_proof_from_behind_the_window_is_forwarded_without_the_logged_version`, `a_later_packet_of_an_old_rival_set_is_judged_and_forwarded` and `a_late_proof_goes_once_and_without_the_version_that_went_before` fail without the fix. `old_slot_gets_news.py` with `how=proof` and `how=unfinished` fails on 0.6.0, and passes.

**Cost.** A node that forwards reads a set for each fragment of such a proof.
