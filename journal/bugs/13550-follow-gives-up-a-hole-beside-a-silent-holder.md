# 13550: `keelway follow` gives up a hole whose only holder is out of reach

Status: open

Found by a model that read the fix of bug 11039. No run has shown it.

**Trigger.** The command passes a slot without a block, and that slot leaves the window. The only peers that have its block don't answer during two rounds of asking, while the node is ready.

**How it would show.** The command names the slot on standard error and never prints its block, though the holder comes back. It also prints only one version of a slot that it has passed.

**Cause.** It asks with History's `again`, whose silence does not say how many peers were out of reach.

**Ways to fix it.** The last round could be a plain History, whose gaps count those peers. But an observer's gaps always count one, and so does a member that is gone for good, so the holes would need another bound.
