# 3608: a fragment is passed on twice within one run

Status: fixed

Found by the simulator, in seed 938035 at 42c53823, and in seeds 951939, 956709 and 959333 at 0a641d43.

**How it showed.** A node passed a fragment on with its block, and again with a peer's proof.

**Cause.** A complete slot keeps no relay marks, since the log says what has gone. The node asked for the proof while it had the block, and trimmed that before the answer came.

**Fix.** The archive's cache still has the row that the node read before it asked. The forwarder now takes the trimmed sets from there, and a row that is read anew inherits them.
A set that was trimmed while it was owed has not gone, so its slot's proof goes whole. A row has three bytes of each root, so the proof also goes whole if both of its roots start with those.

**Cost.** None on the paths of packets and commits. Inherited sets count towards the cache's 3 MiB.

**What stays.** The fragment is still repeated if 512 other slots, or 200 full ones, enter that cache while the answer is on its way, which is 12 s at most. So it is if a liar has given two roots one start, or a later slot's backlog was lost. To send neither fragment would hide the conflict from `forward-to`.

**Wrong guesses.** The first seed has bit rot, so the first suspect was a damaged set. That is [bug 4301](4301-proof-repeats-damaged-set.md), and the seed still failed.
We then argued that no bounded memory could tell which version a trimmed slot had. That holds for a proof that can come at any time. But a node seeks one only against a block that it still lists.

For the same reason, no proof is forwarded at all if the block was trimmed first, as in three early tries on real nodes. A first form of the script also lost a proof in its own socket, which the blocks that caused the trim had filled.

**Tests.** `proof_repeats_trimmed_set.py`, and `a_late_proof_repeats_no_fragment_of_a_set_that_is_trimmed` with the one after it. All four seeds pass, with traces that are the same up to where they failed.
