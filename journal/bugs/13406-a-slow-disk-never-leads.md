# 13406: a member whose writes take 1 s is ready, but never leads

Status: open

A model testing [the new rule](../evidence.md) found it. That rule caused it.

**How it shows.** All 12 turns are refused, because no peer has answered for 2 s. With writes of 0.6 s none is. Before, it led, but its late blocks left the chain anyway.

**Cause,** by reading. Repair polls and reports only in its steps, and each step waits for a view of the log, behind one or two commits.

**What to try.** Poll for the peers' newest blocks while the view is awaited, which needs no fingerprints. Reporting only the time of an answer would not do, since the blocks that it named must count too. By reading, polling alone would not do either. A parent must be in the log, which is then always a block or two behind a running chain, so the turn would be refused for that. The node would have to offer a parent that is checked but not durable. The refusal now names the disk as a possible cause.

**Test.** `slow_disk_cannot_lead.py`.
