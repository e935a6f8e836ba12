# 4301: a forwarded proof repeats a fragment of a damaged set

Status: fixed

Found by a model tracing [bug 3608](3608-a-fragment-is-relayed-twice.md).

**How it showed.** A member forwarded a block, and its disk damaged that block's set after the slot had closed. A peer's proof came, and `forward-to` got one of the set's fragments again.

**Cause.** The forwarder read the set to learn its root, and took a set that it could not read for one that had never gone.

**Fix.** It knows such a set by the three bytes of its root that the slot's row has.

**Tests.** `a_late_proof_repeats_no_fragment_of_a_set_that_the_disk_has_damaged`, and `proof_repeats_damaged_set.py`.

**Cost.** If a leader makes two roots begin alike, and the disk damages the logged set, the proof is not forwarded. Peers and spares still get it by polls.
