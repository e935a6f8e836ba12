# Parents across a halt

A fragment names its parent by an offset of 16 bits, so a chain that made no block for 65,535 slots could not go on ([bug 12007](bugs/12007-a-long-halt-ends-a-chain.md)). The contract lets the greatest offset stand for an earlier slot, with the parent's id saying which. But every reader of a link named a parent by slot and id.

## The rules

- `may_be_earlier` in `keelway-ancestry` is the one test for such a link.
- Events and the log keep the stated slot, so they read the same on every node, and no record has changed.
- `find_far_parent` is the one search. It lists the log and then peers from the stated slot down, and fetches the block with the id. An id covers its slot, so a lying list proves nothing. It needs no new request, so peers of earlier releases answer it.
- `Follow` says what it has found in a `far_parent` event. Each client needs one rule for it: move the waiting child to the true slot.
- A validator whose root is the last block needs only to hear that the parent is below its lowest slot. At first that took a checked fetch, and a model testing it found three ways to wait for ever: all logs are new, or a wiped member or a new observer lacks that slot's leader. Now the word of most listers places a parent that can't be checked. If every source answers and none has a block that old, the child is let go too. A liar gains nothing by that, since it can name its parent by zeros.
- Such a link is never a `parent_root`, since the stated slot may hold another block.
- The node works out the rotation's leaders around the last block, during the halt and whenever a search finds a candidate. Otherwise a wiped member could not check that block after 1,296,000 slots, which is 34 minutes with 32 proposers at 50 ms. Doing so only during the halt was the first try. With three validators, the other two went on before the wiped one had looked, and it never caught up.
- History forgets nothing for 256 rounds after a halt. Otherwise the first seat's block made the halt a gap for all other seats.

## Options that lost

| Option | Why not |
| --- | --- |
| Put the true slot into the `block` event | A wiped node does not know it when the block completes. Holding the event back would let any leader stall a follower with an invented id. |
| Let the clients match ids, with no new event | A validator whose root is the last block follows from the slot after it. That parent never comes, and only the node can say that it is below the lowest slot. |
| A request that asks a peer for an id's slot | It saves some round trips once for each halt, but needs a protocol version, and fails beside earlier releases. |
| Refuse a far parent that lies deep under other blocks | A malicious leader could end the chain by signing invalid blocks during the halt. |
| Each seat goes on from its own last block | A node can't tell a halt from its own long absence by its log alone, and the search does not reach under a running chain. A seat that was idle for that long already went on from the newest block of any seat. A host may still name its seat's block. |

## Costs and limits

- `Subscribe` reports a `gap` from the last block up to the stated slot. Cursors keep no ids, and a gap may name skipped slots.
- An invented far id costs up to 128 pages of lists from the log and from each of 12 peers, for each search. Only a follower or a History call that reaches 65,535 slots below that block makes one.
- The search reaches some thousands of blocks under the stated slot. Past that, History along a chain ends in a gap that counts an unreachable peer. A follower that has the parent is told at any depth.
- If no node that answers has the parent, and another is silent or has older blocks, the child waits and the follower gets `missing`. Only the validator can tell its root's id from an invented one.
- A run keeps 4 MiB of leaders for halts. A liar can use that up, and the node then needs a restart to fetch across a halt of over 1,296,000 slots.
- Nodes and clients of earlier releases take the block, but don't link it. Their `blocks` waits until the root has passed the stated slot.
