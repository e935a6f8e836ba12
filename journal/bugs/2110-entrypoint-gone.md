# 2110: a node whose entrypoint is gone never joins, though members call it

Status: fixed

Found by a model testing clusters without a peer list, at 6c29d806.

**Trigger.** A spare names only its primary, which dies. The spare takes over, and later loses its folder. Or it is first started after that death, and takes over with `--force`.

**How it showed.** It was unready for ever. After `--force` its role was `member`, though no peer had heard of it.

**Cause.** Only an entrypoint's answer let a node join, unless it named itself.

**Fix.** A node also joins through a member that has called it and proved a key with stake. It waits 3 s first, so that a liar is not the only one to have called. [Bug 2109](2109-first-node-not-called.md) makes sure of the call.

The second case can't be mended by the node: it knows one address, at which nothing runs, and nobody knows its own. So it now says `joining`, and the manual has a spare name a second member.

**What would not do.** To refuse the takeover of a node that has not joined. Other members turn a spare's key away, so it can join through them only after the takeover.

**Tests.** `a_wiped_node_whose_entrypoint_is_gone_joins_through_the_members_that_call_it` and `a_node_that_takes_over_before_it_has_joined_is_no_member_yet` fail without the fix. The script is `wiped_after_failover.py`. Its `how=force` first asked that a spare with only the dead address deliver blocks. It now names a second member, and also checks the role while that one is out of reach.
