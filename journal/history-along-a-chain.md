# History along a chain

Plain History must show that nobody has a block of each empty slot, which takes 40 s or more among 2,500 members. A caller that knows one block needs none of that: each block names its parent.

Each ancestor is found as a fetch by id or a follower finds one, by `fetch::find_anywhere`. `Follow`'s queue of searches was not shared. It divides a rate among leaders, and this call has one search at a time.

| Choice | Why |
| --- | --- |
| The peers that gave the child are asked first | Otherwise a rare holder would be searched for among all members for each block. |
| One giver lists the next 64 slots, and 16 small blocks are fetched ahead | A block names only its parent, so each would take a round trip. A fork's blocks are fetched in vain, and a false list costs only that. |
| A field of `HistoryRequest`, and a header in the answer | Version 0.6.0 ignores the field, and would give forks, oldest first. The client refuses an answer without the header. |

A large block still takes a round trip for each 512 indices, one block at a time, so from far peers this is slower than catching up. Neither choice for speed was measured by itself.

With 2,500 members listed, of which four ran on loopback, a new node gave a single block in 0.03 s. It gave a chain of 1,000 one-set blocks, with every tenth slot skipped, in 1.42, 1.40 and 1.35 s. A peer serves 1,000 such requests a second, which is probably the bound.
A later run on a busy machine gave 0.02 s for one block, and 1.36 and 1.48 s for the chain.
