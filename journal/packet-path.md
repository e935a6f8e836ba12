# One reader, pinned helpers and one lock

This replaces the threads of [one-owner.md](one-owner.md). [packet-prototype.md](packet-prototype.md) has the trials that came first, and [saved-checks.md](saved-checks.md) the rule for checks.
The *quiet* machine is an idle 32-core Zen 3 VM. The *busy* one is a Zen 4 VM at a load of 20 to 50 from builds, where the node needs up to half as much CPU again. Each figure is one run of 4 to 6 s.

## The problem

Beside four spinning programs on its four cores, 0.3.0 got 0.8 cores and lost most blocks. The kernel shares a core among threads, and woke the workers on the same one.

## Shards, or one lock

The prototype gave each of 16 shards a lock and a socket. That needs steering, which a forger can aim at. It also splits what must be node-wide: the memory limit, the oldest set, and each
slot's share of the queues. So one lock was kept, and each cause of waiting for it was traced with `perf record -e sched:sched_switch`. Shards were not built again.

| Busy machine, beside eight spinning programs | Result |
| --- | --- |
| Helpers that each keep to their own cores | 15 blocks of 15 twice; without that, 10 and 14 |
| Proofs checked and fragments copied under the lock | Workers waited for it 26 to 35% of the time, and 60% of that was behind this step |
| **A set recovered from its batch, without the lock** | They waited 7 to 25% of the time |
| Waiters that yield | 12 blocks of 15 |
| Waiters that sleep in the kernel, against **waiters that nap for 0.2 ms** | On the quiet machine p99 was 13–23 ms, against 9.5–14. The kernel wakes one waiter at a time, and each needs a core before the next is woken |
| Four, five, **six** and nine workers | Four lost blocks in three runs of four, and five in about a third of all runs. Six lost none in five, and nine none in three. Each more thread adds to the node's share |

Recovery from the batch cost the prototype a tenth more under bit flips, since each spoiled try is wasted. Each set now gets one try, so a forger can at most double its rebuilding.
While the try runs, no other worker may recover that set.

About 9% of a worker's time beside eight spinners is still spent waiting for the allocator's lock, when a thread that holds it has lost its core.

## When helpers wake

The variants are in 81247ae behind `KEELWAY_TRY_` variables, and the next commit removes them. Quiet machine, full load; 0.3.0 took 1.75–2.01 cores at a p99 of 3.1–4.7 ms in the first two series.

| Variant | Cores | p99, ms |
| --- | --- | --- |
| Reads every 0.4 ms; late after 1.5 ms; a helper is woken for checks every 3 ms | 1.59–1.68 | 2.9–3.8 |
| Reads every 0.25 ms; every 0.6 ms | 1.67–1.76; 1.43 | 2.6–3.3; 3.1 |
| No pinning; the reader pinned too | 1.60–1.69; 1.66–1.71 | 3.8–4.2; 3.6–4.2 |
| Checks every 1 ms; every 8 ms | 1.83; 1.59 | 3.6; 4.2 |
| Helpers at `SCHED_BATCH` | 1.65 | 3.5, but 28 in place of 13 under a flood |
| Late after 0.7 ms, with reads every 0.3 ms | 1.86 | 3.0 |

Only the last row moved the time until a set is durable, from 2.3 to 1.5 ms at p99. So the reader's tail comes from losing its core, with no helper awake to notice. One helper now stays on watch while
forgeries come, and wakes when the work would be late. In a third series, on a host with other tenants, 0.3.0 took 2.00–2.27 cores at 4.4–7.0 ms:

| With a helper on watch | Cores | p99, ms |
| --- | --- | --- |
| **Late after 0.6 ms, reads every 0.3 ms** | 1.84–2.01 | 3.2–3.8 |
| Late after 0.9 ms, reads every 0.4 ms | 1.96–1.99 | 5.4–8.7 |
| Late after 1.5 ms, reads every 0.4 ms | 1.53–1.77 | 3.5–4.1 |

The middle row's runs met the host's worst moments. The p99 ranks above cores, so the first row was chosen, on thin evidence.

A node with one worker asks for no short slices, and reads every 0.5 ms as before. It shares its cores with dozens of others, where waking for each packet would cost more than it gains.

## Half the p99 on 0.7 of the cores is missed

Three alternating runs on the quiet machine, at 99198bb. No quiet machine with AVX-512 was at hand.

| Case | 0.3.0: cores | p99, ms | Now: cores | p99, ms |
| --- | --- | --- | --- | --- |
| `full:20` | 1.92–2.11 | 4.2–6.0 | 1.89–1.99 | 4.0–4.5 |
| `member:5` | 2.05–2.42 | 4.4–13.3 | 2.03–2.21 | 3.8–4.9 |
| `bogus-at-tip:4` | 1.95–2.10 | 5.0–5.5 | 1.97–2.03 | 3.1–3.5 |
| `large-member:3`, one run | 6.91 | 15.1 | 6.92 | 4.5 |

The time until a set is durable did halve: its p99 in `full:20` fell from 2.0–3.8 ms to 1.5–1.7. The rest of the tail comes after the sync; see [delivery-tail.md](delivery-tail.md).

The watch and the shorter interval spent most of the CPU that had been saved. A profile from before them is flat:

| By thread | By work |
| --- | --- |
| reader 48%, the helper that checks 29%, ledger 13%, API 8% | Ed25519 16%, receiving about 15%, waking and switching threads 11%, SHA-256 10%, the erasure code 5%, copying 4% |

Next would be to leave out the sender's address, which is about 2%, and to wake the helper on watch less often when the reader has been on time for a while. Reading every 0.6 ms with no watch took 1.43 cores against
0.3.0's 1.8, so 0.7 of the cores needs cheaper checks as well, and costs latency.
