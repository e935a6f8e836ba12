# 3206: a member with over two thirds of the stake is never behind

Status: fixed

Found by a model checking a record of clients' requests, at 4fbcbcee.

**Trigger.** There is no peer list, one member has 70% of the members' stake, and its host's tip sticks.

**How it showed.** It said ready with 24 of 90 blocks. With 60% it says that it is behind.

**Cause.** A node is behind only on the word of peers with a third of the members' stake, its own included. All of this node's peers together have less.

**Why no fix keeps both promises.** One says that `/ready` fails on a node that is over 4 s behind. The other says that liars with under a third of the stake can't make a node behind or unready. Take two runs:

1. The host's tip sticks at slot S by mistake. The honest peers, with 30%, go on to sign and offer the blocks of their later slots.
2. The chain has truly halted at S, and the host says so. The same peers lie: they sign the blocks of their later slots early, and offer them at the same times.

The node gets the same calls and the same signed bytes at the same times in both. The first promise has it fail in run 1, and the second forbids that in run 2. Its clock does not help, since a chain may halt. Nor do the signatures of leaders that are no members, since any number of those may lie.

**What would not do.** To leave the node's own stake out of the total. Liars with 10% could then make this node unready, and those with 30% a node that has 10% itself.

**What it does.** It logs once that peers with too little stake to be believed are ahead. That is no fix.

**Tests.** The script is `big_member_never_behind.py`, which is expected to fail.

**Fix, in 0.8.** In the second run the chain has halted, so being unready costs nothing. While its own tip stands still, the node is now [unready when unsure](../unready-when-unsure.md). `--trust-own-tip` overrides that. The script and `a_large_member_is_behind_most_of_the_others_only_while_its_tip_stands_still` test it.
