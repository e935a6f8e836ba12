# What is left of the p99 between a recovered set and its consumer

## The problem

The goal was half of version 0.3.0's p99 at full load. A prototype had pointed at wake-ups, zero-filling and a cold start. Throwaway probes stamped each set at
every stage, and each option was a switch, so none has a commit. All runs are `keelway testnet --nodes 1 --load full` for 8 to 10 s on an idle 32-core EPYC VM
with AVX2, three of each in turn. Runs of one option differ by a quarter or more, so only large differences mean anything.

| Mean µs | Socket and worker | Until the ledger starts | Sequence and encode | Sync | API's wake | Until the consumer has it |
| --- | --- | --- | --- | --- | --- | --- |
| Every set, with 0.3.0's workers | 660–670 | 90–110 | 30 | 230–260 | 40–50 | 140–160 |
| Their slowest 1% | 590–1,100 | 1,070–1,710 | 150–370 | 550–900 | 120–260 | 1,570–2,640 |
| The slowest 1% with one reader | 500–1,210 | 1,070–1,290 | 90–220 | 670–800 | 120–250 | 1,730–1,990 |

The two largest parts hold almost no work. `perf` showed woken threads queued for 1 to 2 ms behind one of the testnet's signing threads or a worker, while half of the
cores were idle. That VM's kernel is started with `sched_vcpu_pack=15`, which by its name packs threads on few cores. About one in three wake-ups behind a signer waited
long, even with short slices. Four in ten of the slowest sets of an 8 s run came in its first half second.

## Options

| With 0.3.0's workers | p50, ms | p99, ms | Cores |
| --- | --- | --- | --- |
| Default slices | 1.12–1.18 | 3.26–3.65 | 1.63–1.77 |
| **Short slices for the ledger and the API** | 1.12–1.22 | 2.94–3.65 | 1.65–1.77 |
| And no zero-filling | 1.38–1.41 | 3.26–4.03 | 1.80–1.93 |
| And `fallocate` in place of zeros | 1.25–1.47 | 3.01–3.65 | 1.77–1.97 |
| And zeros in writes of 128 KiB, not 512 | 1.12–1.31 | 3.07–3.58 | 1.64–1.94 |
| And every file written out before the start | 1.09–1.18 | 2.62–3.52 | 1.59–1.75 |

| With one reader, every 400 µs | p50, ms | p99, ms | Cores |
| --- | --- | --- | --- |
| **As it is** | 1.09–1.25 | 3.77 in each | 1.64–1.75 |
| 32 MB of heap and the commit buffer touched at the start | 1.05–1.18 | 2.81–3.71 | 1.68–1.77 |
| The same, with the first file written out and no zero-filling | 1.28–1.38 | 3.46–3.90 | 1.81–1.86 |
| The ledger as a task of the API's thread | 1.09–1.12 | 2.88–3.71 | 1.63–1.69 |
| A second ledger thread, woken when the first is 300 µs late | 1.12–1.15 | 3.39–4.35 | 1.68–1.74 |
| The ledger and the API pinned to the last core | 1.01–1.25 | 2.69–3.71 | 1.58–1.79 |

| With one reader, every 300 µs | p50, ms | p99, ms | Cores |
| --- | --- | --- | --- |
| **As it is** | 1.05–1.34 | 3.33–4.61 | 1.81–1.92 |
| Helpers yield between batches of checks | 1.15–1.28 | 3.26–3.84 | 1.89–1.94 |
| And have slices of 20 ms | 1.02–1.53 | 2.50–5.63 | 1.83–2.01 |

## Choices

- **Zero-filling stays.** Dropping it was the plan. It does not move the p99, and without it each sync takes 0.35 ms in place of 0.23.
- **Short slices stay.** They gain nothing measurable on an idle machine. They are for cores that other programs keep busy, which these runs did not measure.
- **No warm heap.** It may take a tenth off a short run's p99, but every light node would hold 32 MB more.
- **The ledger keeps its thread.** One thread for both may gain a fifth, but a sync, or a disk that hangs, would then block the API and its health check.

## Next

The target is missed. Pinning cut the ledger's wait to about 450 µs and left the p99 the same, because the consumer's own wake-up then made up the tail. So first
measure on a stock kernel, with the senders and the consumer on cores of their own. In the node, the next trial is to let the ledger's thread write a caught-up
subscriber's batch to its socket, which saves the API's wake-up without blocking other calls.
