# A backlog at its readers' pace

## The problem

When a late set frees 28 MB (`bench/node.py late-28mb`), the sequencer released the first 23 MB in 2 ms, and the last range after 25 ms. Its backlog goes at 600 MB/s, which is what the slowest consumer
that we build for can read. Without that limit, all 910 ranges were durable after 2.2 to 2.6 ms. The sets' bytes are in the log already, so the ledger only writes 100 kB of events.

The limit is there because consumers read in log order. Whatever a liar frees at once is ahead of every honest range that follows.

## Options

| Option | Verdict |
| --- | --- |
| A pace of 3 GB/s | A liar could put five times as much ahead of a consumer in Python, or on another machine. It was timed only as the bound above |
| A burst of a whole block | The same, by two times. Not built |
| Refund each byte that a consumer has read | A consumer of 500 MB/s would get 1,100, since time refunds those bytes too. Not built |
| **Cap the pace's debt at what the slowest consumer has yet to read** | Chosen |

The debt is a model of the consumers' queue, and the API knows the real one. So while a backlog waits, the ledger asks twice a millisecond how many events the slowest consumer lacks, and prices each as the largest range so far.
A slow or stalled consumer never lowers the debt, so it gets the old pace, and so does a node without consumers.

Events have a second pace, which no consumer lifts. Otherwise a fast consumer would let a liar's tiny sets take the ledger's time, at 1,536 events and two syncs a commit.

## Figures

These are single bursts on a busy VM, in ms from the late set's packet.

| | The last range is durable | `tail` holds it |
| --- | --- | --- |
| Before | 25.4, 27.0, 25.9 | 25.8, 27.5, 26.4 |
| No pace at all | 2.6, 2.8, 3.0 | 19.4, 37.6, 20.4 |
| The cap, with each event priced at 72 KiB and a look each millisecond | 24.5, 21.0, 18.5 | 25.2, 21.7, 20.6 |
| **Each priced as the largest range, and two looks a millisecond** | 17.0, 15.4, 17.1 | 17.3, 15.7, 18.5 |

The first cap left the consumer idle for a third of the time, since it let more go only when 40 events were left.
The last range now waits only for the consumer, which took 28 MB in 15 ms. On a quiet VM with AVX2, whole runs had a p99 of 35, 20 and 26 ms, and in the first of them the slowest ranges were still waiting for the ledger. We did not trace that. The aim of 10 ms needs one that reads 3 GB/s. The last two rows had a faster `tail` than the first two may have had, since that was worked on meanwhile.
