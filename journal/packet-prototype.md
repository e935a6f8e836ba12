# A throwaway prototype of the packet path

Before [the packet path](packet-path.md) was rebuilt, a prototype on top of 0.3.0 (8374647) tried each idea behind a switch. It was never merged. Its figures are from an idle 32-core
Zen 3 VM, at full load, three runs each in turn.

## Where 0.3.0's time went

Under `perf` it took 2.35 cores: 0.65 for Ed25519, 0.50 for the workers' system calls, 0.29 for the ledger, 0.18 for SHA-256, 0.16 for the API and 0.10 for the erasure code.
No one stage made its tail. After the first two seconds, the slowest 1% of sets spent 0.3 ms in the socket, 0.5 in a worker, 0.5 behind an earlier commit, 0.9 waiting for the
ledger to wake, 0.6 in the sync, 0.2 in the API and 0.9 on the way to the consumer.

## What it did

The kernel steered packets for slots near the tip to 16 shards, each with a socket and sets of its own. One thread served them all. Helpers, pinned one to a core, woke when reads were
2 ms late and passed over a shard in use. Packets for other slots went to sockets that a background thread checked every 5 ms. It also had a smaller Ed25519 multiplication in assembly,
one thread for commits and the API, short scheduler slices, and no zero-filling under load.

| | Cores | p50, ms | p99 | Blocks lost of 12, beside four spinning programs on four cores |
| --- | --- | --- | --- | --- |
| 0.2.0 | 2.65–2.77 | 1.25 | 2.6–3.1 | 1–12 |
| 0.3.0 | 1.93–2.13 | 1.34 | 3.3–5.1 | 11–12 |
| Prototype | 1.41–1.62 | 1.12 | 1.7–2.2 | none, nor beside eight |
| With a wrapped log, reading every 0.25 ms | 1.52–1.67 | 0.78 | 1.7–1.9 | |
| The same, every 0.8 ms | 1.32–1.41 | 1.12 | 2.3–2.8 | |

| Other trials | Result |
| --- | --- |
| One lock, with pinned helpers | No loss beside four spinning programs, but loss beside eight |
| One thread and no helpers | It got 0.28 cores beside eight, and lost every block |
| The background thread at `SCHED_IDLE` | It starved, and blocks were lost |
| `io_uring`, fewer sockets, fewer copies, huge pages, a kernel filter for duplicates | No gain from any |
| Recovering a set inside the batch that completes it | The core took 0.89 of its time, but 1.10 under bit flips |
| Checking all of a batch's unverified packets together | 0.95–0.97 |

## What was kept, and what was not

Pinned helpers, checks on another thread, short slices and recovery inside the batch were kept. Steering was not. Forgeries that name the tip pass the background thread by, a wrong tip
delays every set by 5 ms, and a forger can aim at one shard's socket. The prototype also did without GRO, receive times, submissions, relaying, a shared memory limit and back-pressure,
so its cores are lower than a whole node's could be.
