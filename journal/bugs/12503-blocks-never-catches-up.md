# 12503: past its memory limit, `Blocks` never catches up

Status: fixed

Found by a model testing the clients.

**How it showed.** A validator started 20 s behind, on a link of 1.5 times the chain's rate, with room for 26 blocks. TypeScript fell further behind for ever, and Python stayed 75 to 110 blocks behind.

**Cause.** New blocks came first, lost their bytes for want of a parent, and stayed on the list. Each was then asked for in a call of its own, so the node never saw a backlog, and every block crossed the link twice.

**Fix.** Each call of `Blocks` asks for everything oldest first, since it can't use a new block before the old ones. When a dropped block's turn comes, all its dropped descendants are asked for in the same call. Other dropped blocks stay listed, so a liar's orphans are not downloaded again.

**A first try** asked for that order only after a drop. A run from 327,680 blocks behind, with 16 seats, showed what was left. Thousands of new blocks waited for the old ones, and then came for one seat before the next seat's last old block. A root that trailed the highest block by 512 slots passed the other seats' blocks.
On busy cores that still happened, since a node that waited for its disk put new blocks first again. A request for oldest first now holds until the backlog is empty.

**Cost.** After each new call, new blocks wait while the node looks through the list.

**Tests.** `blocks_past_the_memory_limit_are_asked_for_again_in_one_call`, `a_call_that_asks_for_old_blocks_first_gets_them_first_even_from_a_slow_disk`, and `asks_at_once_for_all_that_it_has_dropped` for each client.
