# 3608: a fragment is passed on twice within one run

Status: open

Found by the simulator, in seed 938035 at 42c53823.

**How it shows.** Node 4 passes position 2 of the first set of slot 1054 on twice.

**Cause.** The node had passed the slot's block on, closed the slot and trimmed its sets. A peer's proof then came, with one fragment of that block. A complete slot keeps no relay marks, since the log says what has gone, and now the log did not.

**Wrong guess.** The seed has bit rot, so the first suspect was a damaged set. That repeats a fragment too, and is fixed as [bug 4301](4301-proof-repeats-damaged-set.md). The seed still failed.

**Why no fix keeps both promises.** One says that a fragment goes at most once, and the other that a proof reaches spares and `forward-to`, however old. Take two runs: in one the node had version A, and in the other version B. Its memory and log are bounded, so after enough slots some such pair leaves the same state.
A proof with a fragment of each then comes. The first run must send only B's, and the second only A's. To send neither would hide the conflict from `forward-to`, so the node sends both, and a receiver that has one counts a duplicate. Marks for complete slots would only move the limit, and would push out those that late blocks need.

**Test.** `a_late_proof_repeats_no_fragment_of_a_set_that_is_trimmed`, which is expected to fail. In three tries on real nodes no such proof was forwarded at all. The reason was not traced.

Seeds 951939, 956709 and 959333 at 0a641d43 also repeat a fragment when a proof comes just after its slot has closed. We did not check that their sets were trimmed.
