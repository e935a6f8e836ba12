# 55: one liar holds a call open, by made-up far links or slow lists

Status: fixed

Found by a model testing lying and slow peers.

## How it showed

1,024 made-up far links cost 5 s each (`far_links_hold_history.py`). Pages of 16 true blocks at 3.9 s each held a call to four blocks a second (`slow_lister_holds_history.py`).

## Cause

A signed set excused a far link's lister from any charge, and a page of 16 blocks was free however long it took.

## The fix

Each far link whose child does not come is charged to its listers, and so is each page that is cut short. After 3 s a peer is waited for only about empty slots, and after 20 s it counts as unreachable.

## What failed, and what is left

A leader can still hold a call for as long as it gives its slot's first version at 32 kbit/s. That can't be told from an honest holder on the slowest link, whose block must come. A block's size bounds it.

No design keeps both promises here. Take a fork block that one peer holds and gives at 64 kbit/s. If that peer is honest, the block must come, and if it lies, the call must go on after 5 s. The node sees the same signed bytes at the same times in both cases.
Giving way at 5 s would make each retry give way too, so a fill would never get the honest block. The node waits, and the manual says so.

## Tests and runs

`made_up_far_links_hold_a_call_up_only_until_their_lister_is_given_up` and `a_slow_lister_is_not_waited_for_where_others_list_a_block` fail with the planted faults `made-up-far-links-cost-nothing` and `slow-pages-cost-nothing`. Both scripts pass. The far links hold the call for about 25 s.

## Cost

None.
