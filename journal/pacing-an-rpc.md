# Pacing an RPC

## The problem

A first epoch took 13 calls in a row, unpaced, and one refusal threw away all of them, with a download of 3 MB. A model testing the node against providers' published limits got no block in 40 s at 10 calls a second (bug 8002).
The tip alone took five calls a second, since the genesis was asked for after each slot.

## The design

Each RPC has one pacer, which also outlasts a first start's tries. From the RPC's first refusal on, it spaces calls by 220 ms, waits out `Retry-After`, and sends the refused call again. Downloaded leaders are kept until they are stored.
The genesis is asked for only after a slot that is far from the last, and the other small calls every 2 s.

| Also considered, but not built | Why not |
| --- | --- |
| Never send over five calls a second | A first start takes about 18 calls, so it would need 4 s even on the validator's own RPC. A burst costs a provider's user one refusal instead |
| Allow an RPC that has never refused only bursts of 40 | It was built. Epochs of 3.2 s then lost blocks, though their RPC had no limit (bug 9210) |
| Learn the provider's rate from its refusals | Five a second are enough, so there is nothing to gain |
| Drop the check of the chain version after a download | One URL can lead to many servers. It is now left out only where the leaders stay the same |

## Health and missing calls

`getHealth` used to withhold the leaders (bug 8003). It now only adds to how far the first tip may lag, as the chain's clock does. If the clock can't be read, the slot of an authentic packet that was refused stands in for it.
A leader can sign early, so that slot has no more power than a wrong clock: a far lag counts only after 6.4 s without a block on time.

`getEpochInfo` stands in for `getEpochSchedule` (bug 8004). It can't tell a chain's last warm-up epoch from the others, so during a warm-up the node also counts the next epoch's slots.
