# 3005: a spare stays with a delegate that was replaced

Status: fixed

Found by a model testing the changes since 6c29d806. No release has it.

**Trigger.** A validator delegates to a new key and starts a node with it. The old node still runs.

**How it showed.** Peers followed the new node. The spare went on following the old one, got no block, and was not ready, also after a restart.

**Cause.** A spare looked for its member only when that did not answer, and nothing else told it of the new delegation.

**Fix.** The spare of a delegate asks three peers every 2 s where its member is. If they name another address, it gets the record from there, which proves the replacement. A node also notes the delegation of one that it greets, and not only of one that calls it.

**What would not do.** A replaced node could refuse its spares, but a thief's would not. The spare could go by its own `delegation` file. But it would then leave a sound primary before the new node runs, and no file changes when the validator's own key comes back.

**Tests.** `a_spare_leaves_a_replaced_delegate_that_goes_on_answering` fails without the fix. The script is `spare_stays_with_replaced_delegate.py`.

**Cost.** Each spare of a delegate makes about five more greetings every 2 s, and the peers that it asks check with its primary.
