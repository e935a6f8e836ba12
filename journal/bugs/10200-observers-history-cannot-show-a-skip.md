# 10200: an observer's or a spare's History can't show that a slot was skipped

Status: open

This is the price of the fix of [bug 9781](9781-observer-passes-over-a-fork.md).

**How it shows.** Such a node names every slot without a block in a gap, with at least one unreachable peer. That is no false answer, but a member would pass over the slot.

**Cause.** It asks only the nodes that it follows for their lists, and the whole cluster only for a block whose id it knows.

**A fix to try.** The followed node asks its peers for their lists, and says that it did. That needs a paced search that outlasts a request, and a defence against false lists that an honest upstream passes on.

**Test.** `observer_passes_over_a_fork.py judge=skipped`.
