# 54: fetch says `not_found` while the holder is up

Status: open

Found by a model testing lying and slow peers. The overloaded case had been known. Only that case is still open.

## How it showed

Eight liars of 25 trickled junk, and the fetch failed after 20 s (`liars_crowd_out_fetch.py`). Of 239 nodes on four cores that fetched one rare block at once, 43 to 212 were told that it does not exist (`many_fetch_rare_block.py`).
A node that was cut off said `not_found` too.

## Causes

Eight open answers took every place, even from the peer that was giving sets. A fetch ended after 20 s without a set, though peers were still unasked, and every failure was called `not_found`.

## What is fixed

- A peer that is ahead always gets a place. A request makes room after 4 s, or once its sets have come from another peer.
- The 20 s start again with each peer that is asked for the first time, and a pause of the node does not count.
- A fetch that could not ask every peer gives `busy`. One that no peer answers gives `catching_up`.

`liars_crowd_out_fetch.py` passes. These tests each fail with their planted fault: `liars_that_keep_answering_take_no_place_from_the_holder`, `a_search_goes_on_until_every_peer_was_asked`, `a_pause_of_the_node_ends_no_transfer` and
`a_node_that_reaches_no_peer_does_not_say_that_a_block_is_not_found`. `an_answer_that_a_fetch_has_no_room_for_is_not_taken_in` now expects `catching_up`, since no peer answers in it.

## What is open

`many_fetch_rare_block.py` still fails. In one run on three cores, 11 and 23 of 239 fetches worked, 14 and 4 said `not_found`, and the rest had not ended when the script gave up on them. The released version was not run on three cores.

By reading, the holder's handshake keeps passing its 2 s on the overloaded machine. After 20 s it counts as silent, which the node can't tell from dead. Two things are left to try:
more time for each handshake that follows a timeout, and fewer calls at a time while handshakes are slow, as for a move.

## Cost

A fetch that finds nothing takes longer in a large cluster. Under overload it waits where it used to fail, so the calls go on for longer.
