# Listing a backlog once

## The problem

With sixteen seats, a node that missed 30 s lacks about 7,000 blocks. Lists of those blocks starved their transfer in three ways: [12401](bugs/12401-a-poll-outgrows-a-narrow-link.md), [12402](bugs/12402-surveys-starve-transfers.md) and [10306](bugs/10306-a-site-catches-up-slowly.md).

## Where the time went

Twelve members ran `keelway testnet` in three network namespaces on one machine, with round trips of 120 ms and 2% loss between them. Sixteen seats sent 150 kB a round in sets of 4:4. One site's four members were killed for 30 s.
Each row is one run, on 16 cores that the nodes and other programs kept full.

| | Ready after, s | Blocks a second, beside the live ones | Each one's repair until then: in; out, MB |
| --- | --- | --- | --- |
| Before | none in 45 | under 100 | 40; 15, for about 1,500 blocks |
| After | 14 to 19 | 400 to 1,000 | 55; 3 to 10, for all 6,500 |
| After, beside four hostile seats | 19 | about 500 | 95; 11 to 69 |

A block takes about 8 kB, so before the change two thirds of what a starter received were lists. A list of the backlog is 350 kB, and a starter asked for one twice a second. So did each poll for stalled slots, since it spans from the lowest to the highest.
The limit is about 2 s: four round trips to the first list, and a few for the allowances to grow. Of the 14 to 19 s, the first 3 go on the start and the first lists.

What is left is CPU. While they fetched, the starters spent 34 to 41% of their time on the thread for peers and consumers, 21 to 27% on the ledger, 19% on workers and 10% on the pool. No function had over 6%, and that one was [10100](bugs/10100-status-slows-catching-up-with-seats.md).
The changes were not timed one by one. Blocks whose slots have ended had a cause of their own, which is [13940](bugs/13940-late-blocks-decode-whole-segments.md).

## The rules

- A partner whose offers the node is working through is polled for the whole window only every 20 s, and a survey leaves out what it has offered.
- A long poll is packed, and has time while its answer moves. At first that let one member with a slow uplink keep a starter unready for 39 s, so it ends once enough ready peers' lists are held.
- Transfers keep a quarter of a peer's rate.

| Not built | Why not |
| --- | --- |
| One fingerprint for each fixed group of 64 slots | One unfinished slot in each round would have the whole window listed at every poll. Only runs of whole blocks are joined |
| Sending an offer's fingerprint in place of the node's own, so that the partner leaves it out | It saves the bytes, but both ends still walk the backlog, and a slot that the partner has trimmed would look offered |
| Counting the bytes that TCP has acknowledged | It helps a narrow uplink get one poll through, and the next fills the link again |

## Narrow links

One of four members starts, and lacks blocks of 1 kB. The link's queue holds 30 packets.

| Link, and seats | Blocks | Their transfer alone, s | With packed polls | With 8 s of patience for a long list too |
| --- | --- | --- | --- | --- |
| 512 kbit/s up, 16; 1 Mbit/s up, 32 | 20 | | 1 s | |
| 64 kbit/s up, 32 | 20 | | 4 s | |
| 64 kbit/s down, 16 | 20 | 3 | 28 s | 11 s |
| 2 Mbit/s down | 8,000 | 39 | 54 s | 51 s |
| 512 kbit/s down | 1,600 | 30 | 75 blocks in 60 s | 42 s |
| 128 kbit/s down | 400 | 30 | | 3 blocks in 60 s |

The last row is [13901](bugs/13901-first-requests-overfill-a-narrow-downlink.md).
