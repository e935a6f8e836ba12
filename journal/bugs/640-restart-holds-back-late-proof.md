# 640: after a restart, a late proof of an expired slot is not forwarded

Status: fixed

**Found by** a model testing the fix of [381](381-late-proof-not-forwarded.md) on real processes, with random parts of slots and clean restarts. That fix had left it, and 0.6.0 has it too.

**How it showed.** A slot expired on a member with most of one version, and the member was restarted. It then reported `equivocation`, but its `forward-to` address got nothing of the other version.

**Cause.** The stored [marks](../marks-of-old-slots.md) have indices but no roots. The rival's index was marked, and nothing said which version had gone.

**Fix.** Before a proof passes such marks, they get the roots of the sets and remnants that the log has of the slot.

**Test.** `old_slot_gets_news.py how=restart` failed 3 of 3 runs without the fix, and passed 3 of 3 with it. A first version passed without the fix: the member lacked a middle set, so the rival had new indices.

**Cost.** One walk over that slot's records for such a proof, as for a late block.
