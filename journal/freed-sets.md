# One late set frees many MB

**The problem.** When a late set comes, all the sets behind it are due at once. They reached `tail --json` at 0.2 to 1 GB/s, where a socket carries 3. No benchmark showed it: the testnet's consumer does not hash, and its late set was always a block's first and under a slot late.

**Method.** `bench/tail.py` times each set from its sending until `tail --json` has printed it. The node has eight cores and default settings, and `tail` has two. Figures are from quiet EPYC VMs of family 25, in runs of 4 to 6 s, old and new in turn. Each variant was a switch in one build, with ranges hashed four at a time as on AVX2. "Before" is the commit "Time sets through tail, and let a late set lie inside its block". A shared machine with a load of 20 to 200 gave only profiles and timelines.

The cases are harder than a chain's usual day, since every block has a late set. `late-huge` frees 30 or 15 MB, `late-restarts` 11 MB, and `bursts` up to 5 MB. The limit is 1 ms for the packet and the sync, plus those bytes at 3 GB/s.

## Where the time went

| ms; stages are means of the slowest 1% | p99 of each run | Until recovered | Ledger | Disk | Until the API has it | Socket, `tail` | Limit | Target |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `late-huge`, before | 111, 110 | 0.4 | 62–64 | 0.4 | 48–60 | 0.5–1.2 | 11 | 20 |
| after | 31, 31, 31 | 0.3 | 27–30 | 0.6 | 1.3–2.5 | 0.5 | | |
| `late-restarts`, before | 22, 20 | 0.4 | 0.9 | 0.7 | 16–17 | 3.0–4.1 | 4.7 | 8 |
| after | 13.0, 11.5, 11.5 | 0.5 | 0.9 | 0.6–2.5 | 9.1–10.7 | 0.7–1.6 | | |
| `bursts`, before | 10.5, 9.4, 10.7 | 0.2 | 0.2–0.6 | 0.5–1.2 | 4.7–5.7 | 3.2–5.1 | 2.7 | 4 |
| after | 5.0, 4.3, 7.1 | 0.3 | 0.2–0.7 | 0.5–0.9 | 2.4–3.3 | 0.4–2.6 | | |
| `lone`, p99.9 and the slowest 0.1%, before | 3.8, 3.2 | 0.6 | 1.4–1.9 | 1.0 | 0.2 | 0.4–0.7 | 2.5 | 5 |
| after | 3.8, 5.8 | 0.3 | 2.1–2.5 | 1.6–3.5 | 0.2 | 0.4 | | |

A backlog is released only as it is read, so "ledger" and "until the API has it" include waiting for all that comes after them.
On a third and slower VM, with no old build beside it, the final code had 39 and 41 in `late-huge`, 13.9 in `late-restarts`, 5.7 and 6.1 in `bursts`, and 3.8 in `lone`.
`follow` went from 255 to 32 in `late-huge`, and `follow --early` from 237 to 29. **`lone` has no large burst, so it does not show the tail that an outside load found at full load.**

## Each change

| Change | By itself |
| --- | --- |
| **The cache keeps the sets that wait,** in borrowed memory that follows their number, up to 64 MiB. The loan used to lengthen one queue of all sets, and only while 256 waited | With the printer's first changes, `late-huge` went from 111 to 35–39, and the stage before the API from 60 to 2–4. Not timed apart |
| **The ledger looks at consumers after a slow sync too.** It looked only while none of the backlog was due, and after a sync of over 1 ms some always is. So no consumer lifted the pace on such a disk | In virtual time, with syncs of 2 ms, 28 MB take 8 syncs and not 19, together with the next row. Alone, the next row gave 16 |
| **A consumer may have unread what it gains on the pace in one sync,** beyond 3 MB | `late-huge`: 37 without, 31 with |
| The cost of a set that might leave the cache no longer holds back the events' pace | Not timed apart |
| A commit of over 4 MiB is written from huge pages, and leaves the kept buffer alone | Not timed. No run had such a commit among its slowest |
| **`tail`'s second thread is kept off the first one's core** | `bursts`: 12.4 without, 6.8–8.4 with. `late-restarts`: 22 and 15 |
| **That thread hashes ranges first, while the first reads on.** A block's hash may fall 24 MB behind | `bursts`: 7.1 without, 4.3–7.1 with. `late-huge`: 38 and 31 |
| `tail --json` touches 24 MiB of heap as it starts | `bursts`: 6.8 without. `late-huge`: 33. One run each, within the spread |

**The costs.** While large sets wait, the node holds up to 32 MiB more than it did, if that is free. `tail --json` and `follow --json` hold about 30 MB. A block's line can come a few ms later than the soonest possible, since its ranges go first.

## What failed

- **Both threads share each group of 16 ranges, and then the first reads on** (the commit "Let the printer's second thread help with ranges before it hashes their block"). It gained nothing: 6.8 and 8.4 in `bursts`, against 6.9. The helper had no ranges during the read, and the printer slept while it waited for the helper. A wake-up on these VMs takes as long as the pass that it waits for.
- **Batches of 256 KiB:** 29 and 32 in `late-huge`, 10.5 and 12.0 in `late-restarts`, 5.1 and 6.2 in `bursts`. That is a tenth at best, for more memory with each stalled consumer. Groups of 8 or 32 ranges were no better than 16.
- The first guess was that the cache was all of it. With only that change, two runs on the shared machine, whose syncs took 7 to 16 ms, had 145 before and 154 after. That led to the ledger's look at its consumers.
- Logs in `tmpfs` were meant to take the disk's noise away. Fresh pages there held up the ledger for 80 ms.

## What stands in the way

No target is met in the worst run.

- **The API's thread.** In `late-huge`, lines now follow the API by 0.4 ms, and the API hands over 5 MB in 4 to 5 ms. On an idle node, in `bursts`, it takes 2.3. A profile of that thread has 21% in the copy from the set's cold memory, about 35% in the socket's pages and copy, and 10% in waking the consumer.
  Why it is half as fast under load was not found. A trace on the shared machine showed the kernel putting a worker on its core while others idled, so keeping it apart, as in `tail`, is the next trial.
- **`tail` itself** needs about 0.4 ns a byte to read and print, 0.4 for the ranges and 0.6 to 0.8 for the block. On two cores that is 1.3 GB/s once the 24 MB are used up. One kernel that hashes a range and its block together should save a fifth on AMD.
- **Many tiny ranges** were not worked on, except that hex digits take no allocation. `round-hostile` through `tail` had a p99 of 4.2 and 4.2 before, and 4.2 and 5.1 after, on a build that also had other changes.
