# Old or new ranges first

## The problem

[`Follow`](follow.md) gave new ranges first, and old ones when no new one waited. A follower at 95% of the chain's rate always has a new one waiting, so it collected blocks whose ancestors it never got ([bug 8001](bugs/8001-slow-follower-starves.md)).
The contract now asks for both orders: oldest first for a follower that is slower than the chain, and new ranges first for a faster one. The node is not told which it has.

## Options

Only the last was built. The others were ruled out by reasoning.

| Option | Why not |
| --- | --- |
| Always oldest first | Best for a validator, which can use nothing else. But a fast indexer that starts 100 s back would see no new range for 20 s |
| Old and new batches in turn | A slow follower's chain grows by half of what it reads |
| Oldest first once a new range has left the log's memory unread | A follower that takes one message every 50 ms is never behind on new ranges, and still never gets an old one |
| Measure the follower's rate against the chain's | A validator reads a block in one gulp and then replays it, so its rate is either zero or the socket's |
| **Oldest first once the backlog has been owed a turn for a second** | Chosen |

## The rule

New ranges that pass a waiting backlog, or that join it, leave it *owed*. Its turns pay that off. A follower whose backlog stays owed for a second is slow until the backlog is empty.

Three cases needed more:

- **105% of the chain's rate.** That follower is faster, so new ranges go first, and its backlog shrinks by 5% of the chain's rate while the trimming advances by 100%. With 20 blocks to catch up on in a log of 80, it loses some.
  So in the older half of a full log, the backlog is owed as many bytes as pass it. That departs from the contract's last sentence for followers between 100% and 200%, but only where keeping it would lose blocks.
- **A slow disk.** If the backlog waits for the disk for nine tenths of a second, the follower is not what limits it. Oldest first would then make a fast follower fall behind for good.
- **Calling again.** A stock client may call again at each root. The verdict travels in `read_to`, or each call would begin with a second of new ranges.

The second decides only the order, and never whether a block comes.

## Measured

Three real nodes, blocks of 6 MB, a log of 24 s, and 36 s of reading. One run on a busy machine.

| Reads at | Follower's unbroken chain, of the blocks' worth that it read | Subscriber's |
| --- | --- | --- |
| 95% | 83 of 84.0 | 83 of 83.7 |
| 105% | 88 of 88 | 88 of 88 |

At 50% both were overtaken by the trimming: the follower lost three blocks, and the subscriber those and one more.

## Left open

A follower that was slow once stays in order until it has caught up, even if it has become fast.
