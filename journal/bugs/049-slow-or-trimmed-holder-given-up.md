# 49: an honest holder that is slow, or has trimmed a few blocks, is given up on

Status: fixed

Found by a model testing lying and slow peers.

## How it showed

A holder at 200 kbit/s got a gap for its first block (`history_slow_holder.py`). Holders that trimmed 25 listed blocks while the caller paused got one for the whole rest of the range (`history_after_trim.py`).

## Cause

1. Sixteen blocks were begun ahead of the wanted one, on connections that answer in order. Its time ran out in that queue.
2. Each failed fetch was charged to its holders, nothing paid that off, and at 3 s a peer was dropped from the call, verdicts included.

## The fix

- One block is begun ahead at first. That doubles with each block that takes under 2 s, and falls to none after a slower one.
- A transfer's clock stops while its peer gives checked bytes to the node's other transfers, and while the node is paused. Each answer earns the time for the next, however long the first took. Listings wait in the same way.
- A connection that has spent a second on answers that nobody waits for is closed.
- A peer that fails to give a listed block lists again, so a trim costs it one failure.
- At 3 s a peer is only asked less. It counts as unreachable after 20 s without a block or two missed answers in a row, and only for a while. A block pays off its record.

## Tests and runs

`time_in_the_queue_behind_other_transfers_does_not_count`, `blocks_are_begun_ahead_only_while_they_come_quickly`, `peers_that_trim_what_they_have_listed_still_give_the_rest` and `a_peer_that_was_down_earlier_in_a_long_call_is_asked_again` fail with the planted faults `a-transfers-time-runs-in-the-queue`, `blocks-ahead-crowd-a-slow-link`, `a-peer-that-trimmed-is-given-up` and `a-peer-is-given-up-for-good`. Both scripts pass. The slow holder's 20 blocks came in 83 s, where the link needs 74. The closing of a connection has no test of its own.

## Cost

A call takes four blocks to reach its full depth. A liar can cost it 20 s and not 3, and again after each rest.
