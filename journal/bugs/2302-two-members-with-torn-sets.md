# 2302: after a long outage, two members don't mend each other's sets

Status: fixed

Found by a model testing power cuts.

**How it showed.** Each of two members had another set of one block torn, and the slot had left the window. Both sets stayed torn, and `Follow` gave the block without its being logged.

**Cause.** Behind the window, repair asks only a peer that lists the whole block, and neither did. `Follow` took the slot for one that the log can't take.

**Fix.** While any set is torn, the node fetches its block by its id, from any peers, and writes the set back. The log takes a torn block at any age, so a follower gets it only once it is durable.

**Tests.** `two_members_mend_each_others_sets_of_a_block_behind_the_window`, `a_block_with_a_torn_set_counts_as_lacking_and_is_taken_behind_the_window`, and `torn_sets_of_two_members.py`.

**Cost.** A block that no peer can complete is searched for every 8 s at most, until it is trimmed.
