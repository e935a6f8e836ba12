# 54: fetch says `not_found` while the holder is up

Status: fixed

Found by a model testing lying and slow peers. The overloaded case had been known.

## How it showed

Eight liars of 25 trickled junk, and the fetch failed after 20 s (`liars_crowd_out_fetch.py`). Of 239 nodes on four cores that fetched one rare block at once, 43 to 212 were told that it does not exist (`many_fetch_rare_block.py`).
A node that was cut off said `not_found` too.

## Causes

Eight open answers took every place, even from the peer that was giving sets. A fetch ended after 20 s without a set, though peers were still unasked, and every failure was called `not_found`.

## The fix

- A peer that is ahead always gets a place. A request makes room after 4 s, or once its sets have come from another peer.
- The 20 s start again with each peer that is asked for the first time, and a pause of the node does not count.
- A fetch that could not ask every peer gives `busy`. One that no peer answers gives `catching_up`.

`liars_crowd_out_fetch.py` passes. These tests each fail with their planted fault: `liars_that_keep_answering_take_no_place_from_the_holder`, `a_search_goes_on_until_every_peer_was_asked`, `a_pause_of_the_node_ends_no_transfer` and
`a_node_that_reaches_no_peer_does_not_say_that_a_block_is_not_found`. `an_answer_that_a_fetch_has_no_room_for_is_not_taken_in` now expects `catching_up`, since no peer answers in it.

## Under overload

Each row adds to the one before. The runs had four cores, which other programs also used, so the times are rough.

| Change | Of 239 fetches at once |
| --- | --- |
| none | 16 worked, 69 said `not_found`, and the rest had not ended after 30 s |
| [Longer handshakes and fewer at a time](048-history-asks-a-sample.md#the-fix-for-overload), and 20 s of real asking for each busy peer | 178 worked in about 44 s, and 61 said `not_found`. The nodes made 161,000 connections |
| Peers that lacked one set are left alone while a holder gives 2 kB a second | all worked, in 25 s at the median, with about 65,000 connections |
| In an overloaded cluster, unasked peers also wait up to 15 s after the first set, and busy peers get longer | all worked, in 18 s at the median and 26 s at most, and the script passes |

The first guess, that handshakes were the whole cause, was wrong. A count of connections showed the rest: each of a slow holder's sets made the race ask all other peers again, and the holder got only its 240th of the cores.

`a_busy_holder_gets_longer_for_each_handshake_however_many_others_are_busy`, `a_search_asks_few_at_a_time_while_most_answers_are_slow_but_not_for_a_slow_third`, `a_slow_holders_sets_do_not_each_have_the_whole_cluster_called_again` and
`a_busy_peer_gets_longer_while_the_cluster_is_overloaded_but_not_for_ever` each fail with their planted fault.

At first a peer that lacked a set was left alone for as long as sets came, in any cluster. `peers_that_trickle_do_not_keep_every_place_from_one_that_would_give` then failed: slow liars kept a peer that had since got the block from being asked.
So the rule holds only above 33 members, and for a minute.

## Cost

A fetch that finds nothing takes longer in a large cluster, and up to two minutes in an overloaded one. A liar that gives a set can delay the asking of a peer that has only the earlier sets by 15 s.
