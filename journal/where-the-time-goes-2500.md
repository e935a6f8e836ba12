# Where the time goes among 2,500 members

## The question

From a leader's submit until each of 2,500 consumers holds the block durably, where does the time go, and what gives way first as blocks grow? It is asked for one proposer at 200 ms, for sixteen seats at 50 ms, and while a site has no power.

One machine can't say. A member of a chain with sixteen seats takes over 0.3 cores however small the blocks are, so 2,500 need 750. And each fragment's relay makes 2,499 sends, which no smaller cluster shows.
The [last large run](records-and-observers-at-scale.md) had 68 nodes on each machine and no stamps, so it gave only totals, and those were mostly waits for a core.
