# 61: one liar among four keeps a node unready for ever

Status: fixed

Found by a model testing with a listed peer that lies (`liar_keeps_unready.py`). The trickle was a known limit.

## Causes

1. A partner that named a slot beyond the poll moved the owed slots to the present window. Live slots then counted, and each that the liar gave restarted the 30 s.
2. Any set of an honest member's block restarted the 30 s. One index every 2 s made a block last 36 hours.

## The fix

1. The owed slots move only when the node's own tip jumps by more than 16 slots.
2. If the peers that are awaited are few enough to be liars, an index adds 0.2 s to the wait. It takes 0.15 s at 64 kbit/s, the slowest link that is promised.

## What no design can do

Take a peer that alone holds an honest member's block and sends it at 64 kbit/s. The node is promised to wait for it if it is honest, and not to if it lies, and sees the same bytes at the same times in both cases.
The node waits, since that peer does all that an honest one would, and says how many slots are to go. The wait is bounded by the block's size, and consumers are let in before the log wraps.

## Tests and runs

`a_peer_that_gives_live_slots_and_names_the_next_keeps_no_node_unready` and `a_lone_holder_that_trickles_slower_than_any_honest_link_keeps_no_node_unready`, which also reproduces the trickle, in virtual time.
The script passes: the node is ready after about 33 s.
Each new test was seen to fail with its defence taken out, and `testing/planted/faults.toml` has that fault.

## Cost

A lone honest holder that gives under five indices a second is given up on. Its block still comes afterwards.
