# A liar who churns sets, and the size of a paid burst

This follows [one pool](one-pool.md) and [the reader's redesign](work-at-the-kth-packet.md).
Real runs had a node on four cores of a busy 32-core Zen 5, with the log in memory unless said otherwise. **Each figure is one run**, and the senders were over 50 ms late in most, so compare only within a row. No idle machine was at hand.

## Where the time went

The liar opens 200,000 sets a second in four slots, with one parity fragment each. Honest p99 was 36 to 44 ms on an idle machine, against 12 on 0.4.0.

- **The slowest sets waited in the socket**: 28 of their 43 ms, and 39 of 73 in another run. All were sent during the flood.
- **The owner's lock was crowded, but no wait for it passed 8 ms.** We logged each wait that outlasted the spin, with the place where the holder had taken the lock. In 5 s, waits added up to 425 ms behind opening sets,
  175 behind the ledger taking reports, 172 behind planning a round, and 106 behind finishing a batch. Closing a slot was not among the largest, but that run was too short for one to expire.
- **The rule for filling sockets let the wait grow.** It stops such a slot only once the sockets are 5% full and the wait has then grown by over 15 ms. The wait settled at 30 to 55 ms.
  Version 0.4.0 probably turned the liar away sooner only because its memory for sets was smaller.

## Trials

| Variant | p99 in ms, and that of the unchanged build in the same sitting |
| --- | --- |
| No refund for a lone packet's check | 40 against 40 on a disk; 58 against 61 |
| That, and only one helper makes the checks that can wait | 74 against 40, on a disk |
| That, and no checks to make room in the queue | 56 against 40, on a disk. The wait in the socket fell to 1.5 ms, but honest sets of one packet could be lost |
| No refund, and at most 2,500 recent lone sets for a slot | the disk was too busy to tell, but the socket's wait still reached 44 and 61 ms |
| **A slot of lone packets opens no set while packets wait over 2 ms** | 12 against 61 |
| The same with no refund; and at 1 ms | 19 and 9 against 61 |

So the refund was a wrong guess, and it stays. Two rounds on a disk that others were saturating gave 130 to 1,800 ms for every variant, nearly all after recovery. We did not trace those.

## What was kept

As tried, the rule could lose an honest block to a delay of 2 ms: sets of 1:1, or small sets that come shuffled and without parity. So it skips only a parity fragment that comes alone, for a set that is unknown and needs more than it.
A set whose data all arrives loses nothing. A relay's own duty is exempt, since a member may see nothing else of a block for a round trip.

| p99 in ms; every block came | Before | After | 0.4.0 |
| --- | --- | --- | --- |
| `churn:11`, twice | 47, 72 | 17, 17 | 47, 100 |
| `churn:12` | 48 | **45** | 29 |
| `churn:11` by stage | | 21 | |
| `unfinished-sets:5` | 18 | 9.7 | 12 |
| `small-sets:3`, which the rule should not touch | 15, 14, 15 | **28**, 14, 16.4 | |
| An honest slot beside a slightly cheaper flood | 44, 12 | 37, 29, 19 | |

The run of 45 ms had no stamps, and is unexplained.

## What is left

- A liar who sends one data fragment of each set, or two fragments, still meets only the rule of 15 ms. Expect the old figures; they were not measured.
- The cure for those is to open sets with less under the lock, or to put lone packets aside rather than turn them away. Dropping and freeing sets also still happen under the lock.

## The paid burst

A burst of 32 ms had brought the search's `21.57` to 44 ms. But a block of 500 sets at the tip then no longer left at once beside a liar's backlog, which a pipeline test requires.

| Burst, ms | Other change | `21.57`, ms; the bound is 50 | The block leaves at once |
| --- | --- | --- | --- |
| 32 | | 44 | no |
| 35, 36 | | 48, 49 | no, nor at 37 |
| 36 | live ranges are charged until 45 ms ahead; or their share is 8 MiB | 49; 49 | no |
| 40 | | 54, measured earlier | yes |
| 40 | once 10 ms ahead, a scattered set in memory counts as a read; or adds up to 15 kB | 50; 50 | yes |
| **38** | **it adds up to 15 kB** | **48** | yes |

Both margins are thin, though virtual time repeats. The delay still grows by about 1.25 ms for each ms of burst, so something in that attack is undercharged. We did not find what.
