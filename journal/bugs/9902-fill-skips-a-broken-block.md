# 9902: a fill never gives a broken block whose conflict came first

Status: fixed

Found by a model that wiped nodes while leaders signed broken chains under Solana's rules.

**How it showed.** A consumer with a fill got a slot's tolerated `chain` conflict, and its node was wiped. The slot ended as `lost` or in a `gap`. The block never came, though History on that node gave it.

**Cause.** The fill remembers the slots that a proof has ended, and leaves them out of later gaps. It counted a tolerated break as such a proof.

**Fix.** It no longer does. History may then repeat that conflict, and marks it `maybe_had`.

**Test.** `a_slot_is_filled_after_a_tolerated_break`.
