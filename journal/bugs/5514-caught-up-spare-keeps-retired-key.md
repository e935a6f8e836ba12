# 5514: a spare that has caught up keeps a retired key

Status: fixed

Found by a model testing the fix of [bug 5504](5504-old-spare-keeps-retired-key.md). It is older than that fix.

**How it shows.** A spare starts with the key of an old takeover just after a rotation, while that key is still served, and catches up. Once the key's last epoch no longer counts, it is refused. It says that it is cut off, and gets no block. Naming the old key in the primary's `spares` avoids that.

**Cause.** A stored key is dropped only while the node has not caught up.

**What we tried.** "Try dropping a retired key whenever the spare is not ready" passed this case in 2 of 2 runs. But being cut off and being refused are one state to the node. With `outage=1`, a short cut made it drop the only key that its primary admits, and it got no block again, in 2 of 2 runs. That case passes without the change, so we took it out.

**Fix.** The primary already says that it refuses a key, in its answer to a call for records. The spare now drops the stored key once it has that answer and its member has not greeted it for 5 s. A cut brings no such answer.

**Cost.** The spare gets no blocks for those 5 s, and repairs them afterwards. The answer counts by its address, so another node that runs at the member's address can give it too.

**Test.** `caught_up_spare_keeps_retired_key.py`. Its `outage=1` guards against the first try.
