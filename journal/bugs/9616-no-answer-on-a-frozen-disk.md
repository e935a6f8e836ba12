# 9616: `MayLead` and `Produce` give no answer on a frozen disk

Status: open

Found by a model that froze the disk of a node with `owners = 1`. With four owners, both calls name the cause.

**Cause.** The pool's only thread hangs in a write, and these calls wait for the pool without a time limit.
