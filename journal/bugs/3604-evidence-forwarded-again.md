# 3604: a block that replaces a torn version repeats the fragment that had gone as evidence

Status: fixed

Found by the simulator, in two of 3,000 seeds that tear many sets.

**Trigger.** A slot has a torn set, and a fragment of another version comes. A peer's whole block of that version then takes the slot.

**How it showed.** A spare or `forward-to` got that fragment twice.

**Cause.** Evidence is remembered by name, since its index stands for the version that the node holds. The forwarder looked only at the indices. Elsewhere evidence leads to a conflict, and no block follows.

**Fix.** A logged set leaves out its fragments that have gone as evidence.

**Tests.** `a_set_leaves_out_its_fragment_that_has_gone_as_evidence`, and `evidence_forwarded_again.py`.

**Cost.** For each fragment that is forwarded from the log, a look at a list that is empty for an honest leader.
