# 570: a fragment that arrives after its late set is forwarded again, as evidence

Status: fixed

**Found by** a model reading the code for [381](381-late-proof-not-forwarded.md).

**Trigger.** A slot that has ended but is not closed gets its block whole from a peer. A fragment of that block then comes from the network.

**Cause.** The late set had marked the fragment's index, but the owner did not know the set. It took a new set on a marked index for an overlap, and forwarded one data and one parity fragment as evidence.

**Fix.** The [marks](../marks-of-old-slots.md) name each late set's root, and such a set's fragments are no evidence.

**Test.** `a_fragment_that_arrives_after_its_late_set_is_not_taken_for_evidence` fails without the fix.

**Cost.** In a slot with late marks, a fragment that may be evidence has its root computed once more.
