# 125: `forward-to` never gets the proof of an equivocation

Status: fixed

Found by a model testing the connectors (`forward_to_drops_equivocation.py`). A node reports a conflict and abandons the slot. The node that it forwards to, which has no peers, delivers the block and reports nothing.
The same holds for `overlap` and `parity_overlap` when the evidence uses an index twice.

**Cause.** Each index of a slot is relayed once, so the rival fragment stays behind. Proofs travel only by the peer protocol.

**Options.**

1. Send each first proof to `forward-to` once it is logged. That is a few lines, but one of its fragments has been sent before, and the audit rightly checks that none comes twice.
2. Let the owner pass on, for each slot, the first rival fragment and the first data and parity fragment whose index another set has taken, to `forward-to` only. None of them has been sent, unless its set was dropped and opened again,
   which must be left out. The simulator and one pipeline test name relayed fragments by position or index, and must learn to tell versions apart.

**Fix.** The second option, in reassembly/src/owner/evidence.rs. It also passes on a fragment that contradicts the others under its root, which stayed behind in the same way. At most six such fragments go for a slot, and they count towards its 196,608.

**Tests.** `a_node_that_gets_only_what_is_forwarded_proves_the_same_conflict` failed without the fix. The script passes with each `how`, and on a member.
`overlapping_sets_relay_each_index_once` and the simulator's check of repeats now allow for the evidence. The simulator still refuses any bytes that go twice, and any other second use of a position.

**With the marks that outlast a restart** (bug 97), reading showed two more faults. Evidence would go again after a clean restart, and a stranger's marks would hold back the true leader's fragments.
The marks now include the evidence, and a start forgets those of a slot that another key signed. `after_a_restart_the_true_leaders_fragments_are_forwarded_and_evidence_once_in_each_run` covers both.

**What is left.** Nothing is forwarded of a set that was dropped and opened again, apart from a rival, or once a slot has relayed its limit.
