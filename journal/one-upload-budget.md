# One budget for the upload

## The problem

Three parts each worked out for themselves what duty left of the upload. The observers' feed took all of it. Members' transfers took half, and observers' transfers a quarter. Live repair was not limited at all.
So a member whose observers filled its spare upload sent more than its link carried as soon as one of them caught up (bug 8102), and its duty waited in the link's queue. On an idle link, the same rules held a member's catching up to half of it.

## The rule

There is one leaky bucket for each kind of traffic, and a send is charged to its own and to all below it. [The internals](../docs/internals/upload.md) have the table. Answers on TCP are written in pieces, since one of 315 kB is 5 ms of a 500 Mbit/s link.

| Option | Why not |
| --- | --- |
| One bucket, with a shorter allowance for each lower kind | Transfers would need less than the feed's 1 ms. They wait on tokio's timers, which are up to 1 ms late, so the link would run dry between pieces |
| Strict priority with no least share | A leader that fills a relay's upload would stop its repair for as long as it likes. An earlier pace [stalled a node](catching-up-by-probes.md) and was reverted, so nothing here waits without a bound |
| A least share from the first moment of waiting | Every burst of duty would be lengthened by a fifth, which is 5 ms. It starts after 50 ms, when duty is no burst |
| Pacing polls too | Behind two answers at a tenth of a slow link, a poll takes longer than its asker's patience, and the node counts as down |
| Waiting only while an answer is written | The server closes connections once 5 MiB of answers wait. So a request also waits its turn before its answer is made |
| Priorities in the kernel's queue | They need rights and a queue discipline that the operator chooses, and do nothing if the narrow link is further on |

These were reasoned, and not built.

## Figures

Four members on one machine. One has a link of 500 Mbit/s with a queue of 100 ms, a twentieth of full load, and three observers, of which one catches up. One run each.

| | Before | After |
| --- | --- | --- |
| Its sets reach the other members' consumers: p50; p99, ms | 84; 110 | 3.7; 9.0 |
| The same for other leaders' sets | 1.8; 6.5 | 2.2; 4.0 |
| Its link's queue: p50; p90; most, ms | 19; 97; 102 | 0; 3; 7 |
| Packets that the link dropped | 7,228 | 0 |
| The other two observers' p99, ms | 490 and 509 | 1,137 and 1,325 |

The last row is the price: what an observer misses, it repairs behind the one that catches up. In `observers_delay_duty.py`, at 40 Mbit/s, duty was held up for 416 ms at p90 before and 1.9 after.

## What is left

- The backlog for `forward-to` keeps its own planner, since it has deadlines and may outrun the upload on purpose. It reads the budget and is charged to it, but its steps are 5 ms long.
- A piece is charged when it is written. `TCP_NOTSENT_LOWAT` would shrink what a stalled peer can then take at once.
