# 2304: a failed write-back is never tried again

Status: fixed

Found by a model testing power cuts.

**How it showed.** One read of a torn set's place had a wrong bit. The node warned once, and then ignored the set however often it came. A failed sync there only warned too.

**Cause.** The owner had finished the set, and the ledger had let go of its bytes.

**Fix.** The ledger keeps the set and tries again, after pauses that grow from 0.2 to 30 s. A failed write or sync stops the node, as for a commit.

**Tests.** `a_write_back_that_fails_is_tried_again`, `a_sync_that_fails_in_a_write_back_ends_the_ledger`, and `torn_write_back_fails_once.py`.

**Cost.** Memory for the sets that wait, which are those of six commits at most for each crash.

**Not chosen.** Having the owner collect the set again would need it to come twice.
