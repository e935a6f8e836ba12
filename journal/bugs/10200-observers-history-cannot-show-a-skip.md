# 10200: an observer's or a spare's History can't show that a slot was skipped

Status: open

This is the price of the fix of [bug 9781](9781-observer-passes-over-a-fork.md).

**How it shows.** Such a node names every slot without a block in a gap, with at least one unreachable peer. That is no false answer, but a member would pass over the slot.

**Cause.** It asks only the nodes that it follows for their lists, and the whole cluster only for a block whose id it knows.

**A fix to try.** The followed node asks its peers for their lists, and says that it did. That needs a paced search that outlasts a request, and a defence against false lists that an honest upstream passes on.

**Test.** `observer_passes_over_a_fork.py judge=skipped`.

**Why 0.8.0 leaves it open.** To pass over a slot says that no member in reach has a block of it, and only asking them all shows that. Each simple rule that we looked at can give a false answer:

| Rule | Why not |
| --- | --- |
| Pass over a slot that the followed node's log leaves empty, once it is old enough | A member never logs a block with a conflict, or one from before its log began. And an age would turn silence into a fact. |
| The followed node sends one bit: "my peers list nothing here" | It is true when given. But one lying member that lists every slot turns it off for good, and among 2,500 members each question costs 2,500 calls that any observer could set off. So it needs turns and a search that outlasts a request, as lookups by id have in 500 lines. |
| The followed node runs its own History, and sends the gaps | That handles liars, but needs the same turns, a new request, and a way through chains of observers. |

The last is the one to build. Meanwhile the answer is true, and History along a chain (`--chain SLOT:ID`) gives no gap for a skipped slot.
