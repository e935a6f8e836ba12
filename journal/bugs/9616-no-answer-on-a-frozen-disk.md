# 9616: `MayLead` and `Produce` give no answer on a frozen disk

Status: fixed

Found by a model that froze the disk of a node with `owners = 1`. With four owners, both calls name the cause.

**Cause.** The pool's only thread hangs in a write, and these calls waited for the pool without a time limit.

**Fix.** They wait 3 s, as they do for the note of begun slots, and then answer `busy` and name the disk.

**Test.** `may_lead_on_frozen_disk.py`.
