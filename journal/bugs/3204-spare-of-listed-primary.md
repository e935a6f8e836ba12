# 3204: the spare of a primary with a peer list says that it is cut off

Status: fixed

Found by a model checking a record of clients' requests, at 4fbcbcee.

**Trigger.** The spare has entrypoints and its primary a peer list, as when a cluster drops its list node by node.

**How it showed.** The spare was ready, but History over a skipped slot and the fetch of an unknown block said "cut off".

**Cause.** Since 68aa7bb9 a spare denies no block until its primary has met a member. It took the moves in the primary's greeting for the members met. With a list, those are only the members that have left their listed address.

**Fix.** A primary with a list says so, by a move of a key that is nobody's. A new field would make earlier releases refuse the greeting. A primary of an earlier release is known to have a list when it names its own address and no move.

**What is left.** A primary of 6c29d806 with a list, which has itself moved or taken over while no peer has, greets just as a lone first node does. Its spare without a list says "cut off" in place of `not_found` until that primary is upgraded.

**Tests.** `a_spare_without_a_list_has_no_unmet_members_if_its_primary_has_a_list` fails without the fix. The script is `spare_of_listed_primary.py`.

**Cost.** About 50 bytes in a greeting to a spare.
