# A follower's old ancestors, fetched ahead

## The problem

A follower learns an ancestor's id from its child, so it asked for one at a time. Each took a look at the ledger, a race among peers in two or three requests, and five turns of the pool. That gave 24 to 35 MB/s of 100 kB blocks from near peers (bug 8104), and the next call fetched them all again.
For 300 MB/s a block may take 330 µs, which is about six wake-ups on these machines. So the block must be checked and in memory before it is asked for.

## Options

- **History's way**, with drafts that are begun ahead. Each still needs the pool to finish it and to read it, and the race starts small blocks with 32 indices. History reaches 94 MB/s so. Not built.
- **Logging the blocks that a peer lists.** The log would take a liar's forks, and the log can't take these slots anyway.
- **A walk** (chosen). A list gives each block's size, so one request and one job of the pool make it whole. The follower's search then only takes it from a queue.

A liar that gives the first block quickly and then trickles would slow the chain down. So a walk has credit: it earns the first search's time with each block, and ends when it has waited for longer than it has earned.

Given blocks go to one temporary file, with a checksum for each. Memory would hold only the last few MB, which is of no use to a call that starts at the other end.

Ancestors that the log can take still come one at a time, since repair fills those slots in bulk.

## Figures

Three members on five cores of a busy machine, with logs in memory, and `keelway follow` on the one that started late. The figures are MB/s of 100 kB blocks, over 640 to 1,340 blocks.

| | First call | Next call |
| --- | --- | --- |
| Before | 38 | 37 |
| After, with memory that was written just before | 325, 333, 326 | 305, 319, 282 |
| After, without that | 18, 304, 384, 42, 325, 164, 113, 171 | 267 to 714 |

The next call fetched next to nothing. The two slowest runs were each the first on their cluster, and paused for 60 ms at a time. We take that for the VM's fresh pages, since a walk waits until its blocks are written to the kept file, and warm memory cured it. So a slow disk would slow a walk too.
A leader's account in `follow/searches.rs` allows 333 MB/s of such blocks once its burst is spent.
