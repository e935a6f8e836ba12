# 97: fragments are relayed again after a restart

Status: open

It was a known limit of 0.5.0, found by a model reading the code.

**Trigger.** Fragments come again after a restart, or nodes see different parts of a slot of over 16,384 sets.

**How it showed.** They are passed on twice. One node says `too_many_sets`, and another `expired`.

**Cause, by reading.** What was relayed is noted only in memory (reassembly/src/owner/sets.rs). `too_many_sets` has no proof that a node could pass on.

**Proposed fix.** None has been worked out. Nobody has tried a fix yet.

**Test.** `relays_again_after_restart.py`, in testing/known-issues/scripts. CI runs it and expects it to fail. No script shows that nodes differ on too_many_sets.
