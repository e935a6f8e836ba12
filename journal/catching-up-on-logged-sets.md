# Catching up on logged sets

## The problem

Version 0.4.0 caught up by repair. The server rebuilt parity and proofs, the fetcher hashed them again on its live workers, and each partner had one ordered connection, shared with polls.
Late blocks and History took one block at a time, so hundreds of small ones took as many round trips.

## What was built

| Part | Choice | Why not the other way |
| --- | --- | --- |
| Who plans a forward fetch | Repair still does, from its offers, and judges a peer by the node's own log | Readiness, holds, the log's budget and the defences against liars all hang on those offers. The backward race has one wanted root at a time, and can't spread a block over peers. So there are two planners, over one pool of connections and one check |
| Where checked sets go | To the owner, as if recovered | Straight to the sequencer, the owner would not know the set: a later fragment would recover it again, and a rival would never meet it |
| Their rank there | One packet for two indices | With one for each they are cheaper than live slots and go first. With none they are dear, and share 600 MB/s with liars |
| A request | 256 indices, many on a connection, one answer in memory for each connection | One request of 1 MB at a time needs about 150 connections at 200 ms, by arithmetic, and as many MB. Shared memory for answers lets a liar sit on it |
| Which sets | Those that meet the indices | Those that start there would save a set sent twice at a boundary. But a request would then depend on its neighbour's answer, and an honest peer could be blamed |
| A peer's version | ALPN, with a third name for transfers | The server can then limit transfers apart, and never turns out the connection for polls to make room for one |
| A peer of 0.4.0 | Fragments, as before | Live slots need that path anyway, so it is no extra code |

Not built: one search for who holds what. The survey, History's listings and the search by id share connections and the check of a page, and are still three loops.
A large block by id still moves at 512 indices a round trip.

## What each change gave

Six 8-core machines, 3 GB, MTU 60,000. Clusters differ: the first had 500 MB/s of bare TCP and the second 775, and one build gave 240 to 354 on the first within minutes.

| Build | Near, MB/s | 200 ms and 2% | Core-s a GB: fetcher; server |
| --- | --- | --- | --- |
| 0.4.0, first cluster | 245 | 25 | 8.2; 6.1 |
| Logged sets and many connections, checked one by one (one machine) | | | 7.4; 2.5 |
| Sets checked in batches, and one page of read buffers kept (one machine) | | | 4.4 to 5.4; 1.9 to 2.1 |
| The same, first cluster | 240 to 354 | 152, 185 | 3.6 to 4.0; 2.3 |
| 0.4.0, second cluster | 427 | 20 | 4.1; 5.0 |
| Answers taken during the view, a faster allowance, and reads of 32 kB; second cluster | 664 to 749 | 233, 236 | 2.1 to 2.4; 1.9 |

The last three changes were not timed apart. The first build stood at about 250 MB/s from three peers or five, on a disk or in memory, with no thread busy and little memory in use.
The wrong guesses were the server's disk and the pace of dear slots. The driver did not read its inbox while it waited for the ledger's view, so each connection moved one answer for each sync.

The far target of 300 is missed over 3 GB, and met from the fifth second on. Bare TCP has 578 MB after 3 s and the node 10: it needs a handshake and a poll, a second handshake, and then
four rounds to grow from 128 indices. A larger first allowance would gain about 2 s, and was not tried: on a link under about 3 Mbit/s, no answer of 16 that share it would finish within the 2 s after which a partner is replaced.
`kw-peers` decrypts everything, at 0.75 core-seconds a GB, so it is the next limit at about 1.3 GB/s.

## Yielding

A peer that served a returning node filled its own link of 1 Gbit/s, and lost half of its relay duty for 0.5 s. So transfers share one leaky bucket with the relay, at the `upload` of the peer list, and count double.
That rests on the list being true. Following the queueing delay, as LEDBAT does, would not, and would cover the fetcher's link too. It is untried.

## Small blocks

A holder earns three more fetches side by side for each quick block, up to 32 for the node. They take none of the 12 places, and are given up after 8 s or 160 kB, since an offered size is only a peer's word.
With scripted peers, 225 blocks take under ten rounds, where three holders took 75. A first version left them out of the log's budget, which a test caught.
History begins its next 16 blocks under the same limit, except in slots with several versions, whose 5 s must be counted.

## Memory

The plan has 42 MB for repair. Serving takes 18: 192 connections at 50 kB, 5 MiB of unread answers, and four being made. Repair's long answers take 7.5.
Two connections to each of 19 partners take 13 with an answer each, and 13 late blocks and a commit 4. That is for honest answers of 260 kB; a liar's may take 480.
Further connections and small blocks take up to 32 MiB more. Adding that to the plan would refuse limits that 0.4.0 takes, so it is borrowed while the sets leave it free. The fetcher's peak was 83 to 138 MB, against 72 to 125 in 0.4.0.
