# 13550: `keelway follow` gives up a hole whose only holder is out of reach

Status: fixed

Found by a model that read the fix of bug 11039.

**Trigger.** The command passes a slot without a block, and that slot leaves the window. The only peers that have its block don't answer during two rounds of asking, while the node is ready.

**How it showed.** The command named the slot on standard error and never printed its block, though the holder came back.

**Cause.** It asks with History's `again`, whose silence does not say how many peers were out of reach.

**Fix.** A call with `again` ends with a gap if a peer was out of reach, and such a round does not count towards giving up. A fill sets `skip_last_round` in every release, so it gets no such gap. A member may be gone for good, so only the newest 4,096 runs of holes wait for it.

A plain History as the last round would not do: it names no gap for a slot that looks skipped, however many peers are silent.

**What it leaves.** An observer or a spare hears only its own sources' lists. The command prints one version of a slot that it has passed.

**Test.** `the_commands_follower_keeps_a_hole_while_a_peer_that_may_have_it_is_out_of_reach`.
