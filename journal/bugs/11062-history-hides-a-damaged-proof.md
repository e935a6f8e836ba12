# 11062: History leaves out a conflict whose proof is damaged

Status: fixed

Found by a model reading the code, and shown by one testing starts.

**Trigger.** A bit flips in the proof of a slot's conflict, in the only log that has it.

**How it showed.** History gave the slot's block with no conflict, and exited 0.

**Cause.** Only an error that would pass counted. Damage was taken for a source without a proof.

**Fix.** The conflict's kind is known from its record, so it comes without a proof, and with `maybe_had`.

**Not chosen.** Ending the call with `damaged_log` would keep the caller from every later block.

**Test.** `history_names_a_conflict_whose_proof_is_damaged`.

**Cost.** None.
