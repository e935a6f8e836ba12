# 12104: `keelway follow` skips blocks that the log holds

Status: fixed

Found by two models, which tested the clients and several proposers.

**How it showed.** With 16 seats, the command started 45,000 blocks back and was read at 2.5 times the chain's rate. It never printed about 14,700 of them, and named other slots as given up. It depended on timing, since a stall of a second made the node give everything oldest first.

**Cause.** New blocks overtook the backlog without limit, and each took an entry of the list. The command cut a full list at its middle, which by then lay above the backlog.

**Fix.** From half a list on, the node gives old blocks first. The command cuts only the lowest quarter, and asks separately about every slot without a block that it passes. See [the design](../follower-list.md).

**Cost.** A follower with over 16,384 entries gets no new range while the node looks through its list after each new call.

**Tests.** `a_faster_follower_gets_old_blocks_first_once_its_list_is_half_full`, and that of bug 11039.
