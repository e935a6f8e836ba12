# 12001: without a peer list, starters never wait for silent members

Status: fixed

A model testing restarts found it in ac700273. It is [bug 10323](10323-no-list-counts-no-silent-member.md), which the simulator had found meanwhile.

**How it showed.** Two of five members restarted behind a cut, and were ready without any of 8 blocks.

**Cause.** Only members with a listed address were counted, and a list that is made from records has none.

**Fix.** Addresses play no part in the count any more. The starters need five eighths of the stake. See [the rule and its cost](../evidence.md).

**Tests.** `without_a_list_two_starters_of_four_wait_for_the_silent_members`, and `seeded_clusters_are_ready_just_when_the_rule_says_and_with_what_was_listed`.
