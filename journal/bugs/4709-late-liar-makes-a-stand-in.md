# 4709: a liar's late vote makes a member say `stands_in`

Status: fixed

Found by a seeded test, whose course moved with the fix of [4704](4704-spare-behind-primarys-nat.md).

**How it showed.** Beside 40 liars with under 1% of the stake, a member said `stands_in`, though no node had taken its key over.

**Cause.** A vote ends once it has a majority, and the node then forgets each takeover that too few voters reported. Before it is elected, it calls the address that peers have left. A voter that answered during that call was believed on its own.

**Fix.** The node forgets such reports again as it is elected.

**Cost.** None.

**Test.** `many_liars_with_little_stake_neither_hold_back_nor_demote_a_member`, unchanged. No real process has shown it.
