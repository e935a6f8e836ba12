# One transfer for whole blocks

## The problem

Each call of a fetch had 2 s in all. One 64:64 set takes 4 s at 128 kbit/s, so such a holder's block never came. Four fetches ran at most, and the fourth was cancelled after 3 s,
so three tricklers and one liar starved an honest block that needed 5 s. A map of failed holders was cleared only by that holder's success, and small blocks came side by side only while it was empty.
So one dead member made all later late blocks come one at a time. The node and the simulator each had their own loop around the fetch.

## What was chosen

- One loop, over a `Route`, for the node and the simulator. Each block has a race, and all races share each peer's request size, patience and lag.
- Two clocks. A connection lives while its bytes move, which costs only that connection, since others are asked after 250 ms. A transfer gets more time only for checked sets.
- The first patience is 4 s. TLS shows nothing until a record of 16 kB is whole, which is 2 s at 64 kbit/s. It doubles after a stall, since all members may be sharing that link.
- Late fetches have disjoint holders, and there are 12 places: more than the liars among 32 members. Past that the slowest goes, not the newest.

Not built: a deadline from the answer's size. A holder that loses power in a 600 kB answer would keep its connection for minutes.

History's 5 s can't be a plain limit. Blocks are fetched oldest first, so no block is known to be a parent when its turn comes, and every large or distant block would become a gap.
Putting such a block off until its child is known fails in the same way, since the child is as slow. So the first signed version of a slot earns time at 32 kbit/s, and the others share 5 s.
A leader who sends a large version at that rate, and is tried first, still holds the call up for its transfer.

## Results

| Case | 0.4.0 | Now |
| --- | --- | --- |
| Real nodes, 120 kB from a sole holder at 128 kbit/s; at 64 | never | 7 s; 14 s |
| Beside three tricklers and a liar, a block that takes 5 s | lost in two runs of three | 6 to 20 s in ten runs, most of it the sweep |
| Simulator, 300 kB at 64 kbit/s, which is 37.5 s on the wire | never | 46 to 51 s |

A wrong guess: that late blocks were all that a slow link broke. With the transfer alone, 19 of the simulator's 32 seeds still failed, all those at 128 kbit/s or less.
Their slot had not ended, so repair asked for fragments and gave up after 2 s each time. Longer patience in repair would slow the replacing of dead partners.
So after such a timeout the transfer takes the block over, and feeds its sets to the workers. All 32 then passed. That rebuilds and hashes each set twice, which does not matter on such a link.
