# 318: `keelway history` leaves out a block's conflict

Status: fixed

**Found by** a model checking a record of clients' requests.

**How it showed.** The `block` line of a slot with two signed versions had no sign of the conflict, though the API's answer had its proof.

**Cause.** The command never read that field.

**Fix.** With `--json` the block's line has a field `conflict`, whose value is the line that `tail` prints, so `keelway proof verify` reads it. In text it is a second line.
A JSON line of its own would break programs that expect only `block` and `gap` lines.

**Test.** `history_prints_the_proof_of_a_conflict_with_its_block`, on two real nodes.
