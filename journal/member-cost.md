# What a member pays on top of a lone node

## The problem

One member of 2,500 should have half of 0.4.0's p99 on 0.68 of its cores, and its fragments should leave in half the time. Figures are from `keelway testnet --member 1 --batches`
on eight cores of an idle 32-core EPYC, three runs of 5 s each.

## Where it goes

A profile gave the relay's threads 0.39 cores, the thread for peers 0.04, and the reader's test for its own fragments 0.015. Repair's jobs did not show among the ledger's main costs.
The relay's time is the kernel's, spread thinly over 52,000 sends a second. That number follows from the tree's runs, which mixed versions must share.

| Step, each on top of the last | A fragment leaves in, p50; p99, ms | Delivery p99, ms |
| --- | --- | --- |
| 0.4.0 | 4.5–4.6; 10.0–11.5 | 3.9–4.7 |
| The rest of the node as it then was | 4.2–4.5; 9.2–10.2 | 3.3–3.8 |
| An idle relay sends a run once it is whole | 2.4–2.5; 7.6–7.9 | 3.3–4.0 |
| Each relay thread on cores of its own | 1.9; 3.4–3.7 | 3.2–3.4 |
| Helpers in `SCHED_IDLE`; not kept | 1.9–2.0; 3.7–3.8 | 2.8–4.0 |
| **Kept, in a later sitting:** only the helpers are pinned | 1.6–1.8; 4.5–6.9 | 2.5–2.9 |

In that later sitting 0.4.0 had a p99 of 3.7–4.2 on 1.83–1.98 cores, and fragments left in 9.2–10.5 at p99. The member took 1.79–1.86 cores, and a lone node had 1.3–1.6 ms on 1.42–1.57.
**So the member misses both its p99 and its cores, and halves the time to leave only at the median.** At 32 times the mean it took 5.8–6.0 cores against 6.2–6.7, with a p99 of 4.4–5.2 against 5.0–9.0.

- A relay that has just sent still waits. Otherwise a large member would send after every run, and use all its threads.
- The first thread is not pinned, since one taken core would then stop the relay. That costs up to 3 ms at p99, probably when a helper wakes on its core.
- `SCHED_IDLE` would starve the duty on busy cores, and a thread can't leave it without privilege.
- Slices of 10 ms, `SCHED_BATCH`, half the threads, and `IP_PMTUDISC_DO` to skip the kernel's packet ids gained nothing that the noise would not explain.

The member's extra millisecond comes with a slower sync, 0.8–1.1 ms against 0.6. Our reading is that a round takes all eight cores for 1.5 ms, 21 times a second.
Untried: keeping the helpers off the reader's and the ledger's cores, and pinning the first thread only while it shares a round.

## The search's cases

Rounds of 15 ms in place of 25 bring `396` within its bound. A run for 2,500 members still fits in one, so it adds no sends.

`5008.5132.5171` stays at 54 ms with bursts of 10 to 25 ms and rounds of 10 or 15, and when slots that are not dear go in order of age. Letting any slot go first after 20 ms mends it,
but takes `2009.2108.2130` to 542 ms and `85` to 110. So the honest slot must be dear for a moment: one run of 10,000 datagrams is large beside its recent packets. Forgiving each slot a run would forgive 55 liars as much, and was not built.
`2009.2108` asks for more than the link carries, and [no order mends it](search-with-honest-blocks.md#the-relays-bound-counts-rebuilt-parity-again).
