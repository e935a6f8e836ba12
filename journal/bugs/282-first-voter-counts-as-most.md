# 282: the first voter to answer counts as most voters

Status: fixed

**Found by** a model reading the code of [the rank](../the-rank-of-a-node.md).

**How it showed.** One lying peer of three answered a restarted member first. The member stored the liar's takeover and address as what most voters had reported, and the honest answers did not undo that.
Such a report is what confirms a doubtful takeover from 0.5.0, and what makes a stand-in test a node of 0.5.0 at that address. No lost identity was shown.
It takes a lying peer, so it was shown with the real greeter on the seeded network, and not on separate processes.

**Cause.** The count was held against the voters that had answered so far.

**Fix.** While a vote runs, all that were asked count. When it ends, those that answered do, so dead peers don't hide a true takeover.

**Tests.** `one_liar_that_answers_first_is_not_most_voters` failed before the fix. `the_only_voter_that_answers_is_most_voters_once_the_others_have_had_their_time` covers the end of a vote.

**Cost.** If half of the voters are down, a stand-in learns the takeover's address only when its first vote ends.
