# Figures of earlier versions

This is the performance page of 0.2.0, with figures of 0.1.0 and of the first baseline. [Performance](../docs/performance.md) has the current ones.
The plot of latency against load is `docs/latency-and-load.svg` at 27597a1.

At full load, 300,000 packets a second, a lone node delivers within 1.1 ms at p99 on 1.2 cores with AVX-512, and within 2.6 ms on 2.5 cores
with AVX2. It completes every block under each attack below. It **misses** its targets for CPU on AVX2, for the worst restarts, and for catching up
when four nodes share a slow disk.

| Machine | CPU | Disk |
| --- | --- | --- |
| **A** | AMD EPYC, family 25, 32 virtual cores. AVX2 and SHA-NI; no AVX-512 or GFNI | can sink to 450 MB/s under long writes |
| **B** | AMD EPYC, family 26, 32 virtual cores. AVX-512 with IFMA and GFNI | about 4 GB/s |

Both are Linux VMs with a virtio disk, ext4, and `net.core.rmem_max` at 4 MiB. Times are in milliseconds unless a unit is given.
Figures are of version 0.2.0 on an otherwise idle machine, unless they say otherwise.

## The whole node

These figures run from the send that completes a set until another process holds its bytes, and include the sync.
[Testnet](../docs/testnet.md) defines the loads and measures. Each range covers three runs, and every run starts a fresh node.
No run had a violation.

`bench/node.py` turns each case into a `keelway testnet` command. The number after the colon is the run's length in seconds.

```sh
cargo build --release
bench/node.py --flags '--start-in 1.5 --settle 1' full:60 flood:8
```

### Full load

| | B, `full:60` | A, `full:20` | Target | Baseline on A, `full:6` |
| --- | --- | --- | --- | --- |
| Blocks | all | all | all | 15, 12 and 15 of 15 |
| Delivery p50 | 0.6–0.7 | 1.1–1.2 | | 21–25 |
| Delivery p99 | 1.1 | 2.4–2.6 | 5 | 27, 35 and never |
| Delivery p99.9 | 5.5–6.7 | 7.3–10.5 | 20 | 29, 72 and never |
| Last set to `block`, p99 | 0.8–1.7 | 2.8–9.5 | 10 | 25, 30 and never |
| Sync p99 | 0.3 | 0.5 | | 0.6–0.7 |
| Cores | 1.13–1.25 | 2.40–2.51, **missed** | 1.5 | 4.29–4.34 |
| Peak memory, MiB | 116–117 | 66–67 | 512 | 43–45 |
| Lost at the socket | 0 | 0 | 0 | 0–1,905 |
| Turned away | 0 | 0 | 0 | 95,000–132,000 |

Memory grows for the first minute, until the window is full. The baseline is commit f274475, the first that ran end to end, on stock libraries.
It ran under a later testnet, by `--program`.

### Thirty minutes

One run on an 8-core machine with B's CPU, senders included. Its 8 GiB log wrapped about 20 times. All 4,500 blocks completed, with a
delivery p99 of 1.2, a p99.9 of 1.6 and a longest delay of 22.

```sh
keelway testnet --nodes 1 --load full --seconds 1800 --interval 10 --csv soak --node-arg=--log-limit=8GiB
```

| From minute | 0 | 5 | 10 | 15 | 20 | 25 |
| --- | --- | --- | --- | --- | --- | --- |
| Peak MiB | 126.5 | 126.7 | 127.0 | 127.7 | 128.1 | 128.2 |
| Descriptors | 49 | 50 | 50 | 50 | 50 | 50 |
| Delivery p99, median of the 10 s intervals | 1.2 | 1.2 | 1.1 | 1.1 | 1.1 | 1.1 |

Another ran on 6 cores of B, and shared its disk with load tests and builds for 20 minutes. Every block completed, with a p99 of 7.9, or 106 in the
worst 10 s. Its memory rose from 151 to 162 MiB in the first 15 minutes, and then stayed there.

### Other loads

On A. Every block completed and nothing was lost at the socket.

| Case | Load | Delivery p99 | Sync p99 | Cores | Target |
| --- | --- | --- | --- | --- | --- |
| `3-cores:8` | full, pinned to 3 cores | 4.1–5.0 | 1.1–1.5 | 1.79–1.94 | p99 of 10 on AVX2 |
| `flood:8` | full and 700,000 forged or replayed a second, on 6 cores | 17–34 | 5.7–6.1 | 5.95–5.96 | p99 of 50 |
| `burst:11` | idle, then 500,000 a second for 40 ms | 16–26 | 1.5–6.0 | under 0.01 when idle | no loss; 0.02 cores when idle |
| `mixed:4` | full, in shapes from 1:1 to 67:67 | 10–29 | 0.7–0.8 | 2.27–2.49 | twice the cost of 32:32 |
| `data-only:4` | the same blocks without parity, 154,000 a second | 4.7–5.5 | 0.5–0.6 | 2.11–2.41 | twice the cost of 32:32 |
| `backlog:12` | full, and a consumer that reads 600 MB of backlog at 1.05–1.17 GB/s | 4.7–6.1 | 0.8–1.0 | 2.46–2.75 | 1 GB/s, with live p99 unharmed; it **doubles** |

After a SIGKILL under full load, with a full 16 GiB log, a resumed consumer has its first event after 0.38–1.09 s. Its first new range
comes after 0.49–1.53 s, with a median of 0.76 s. The target of 1 s was **missed in two runs of nine**. That is version 0.1.0, on B at a load of 40 to 48,
by the steps of `crates/keelway/benches/reads.py restart`.

### Attacks, with a memory limit of 256 MiB

Each comes on top of full load, for long enough to fill the window. The target is every honest block, a p99 of 50 ms, and memory under the limit.
All runs met it. There were two of each on B, the second on 14 cores beside other work.

| Case | Attack | Delivery p99 | Cores | Peak MiB |
| --- | --- | --- | --- | --- |
| `wide:70` | 500,000 bogus keys a second | 1.1, 1.4 | 2.0, 2.3 | 110, 117 |
| `one-set:70` | 500,000 a second at one set | 1.4, 3.0 | 2.0, 2.2 | 113, 116 |
| `replays:70` | 100,000 old fragments a second | 1.0, 1.1 | 1.2, 1.4 | 110, 114 |
| `never-finish:70` | sets that never finish | 1.1, 1.2 | 1.1, 1.3 | 159, 160 |
| `withhold:70` | 60 MB without its first set | 1.0, 1.2 | 1.1, 1.4 | 115, 117 |
| `tiny-sets:70` | 16,384 one-fragment sets | 3.5, 4.7 | 1.1, 1.4 | 159, 159 |
| `prefixes:70` | only data prefixes | 1.1, 1.2 | 1.0, 1.3 | 158, 160 |
| `stalled:80` | a consumer that stops for 60 s, then reads at 1.46 GB/s | 1.7, 2.0 | 1.2, 1.2 | 117, 118 |

On A the first two take 6.4 cores, and the node turns packets away and reports `overload`. Every block completes, with a p99 of 10–13 in `wide:8`
and of 9.2, 9.7 and 50 in `one-set:8`. The longest delays are in the first second.

### Latency against offered load

This is version 0.1.0, on A. The runs are of `'full:3 --scale X'`; the baseline's runs at full load took 6 s. From 450,000 packets
a second a block can't grow past 63 MB, so the rest is duplicates and bogus keys.

| Thousands of packets a second | 75 | 150 | 300 | 450 | 600 | 900 | 1,200 | 1,500 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cores, median | 0.8 | 1.4 | 2.1 | 2.9 | 3.4 | 4.6 | 5.8 | 6.4 |
| Turned away, most | 0 | 0 | 0 | 0 | 0 | 0 | 3,182 | 171,842 |
| Runs that lost a block | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 1 |

Sync p99 was 0.5–1.1 throughout.

### What these figures leave out

- Packets cross loopback, so the kernel's receive path runs on the senders' cores and is not in the node's CPU time. A real NIC adds it.
- A sync of a virtual disk may end in its host's cache. A slower sync adds to every latency.
- A lone node neither relays nor repairs.
- Only the 30-minute run fills the log.

## Clusters

### Four nodes at full load

All four share one machine and its one disk. With no fault, in `relay:6` on A, every block completes. The worst node has a delivery p99
of 6.0–13.3, a sync p99 of 2.0–4.4, and 3.3–3.6 cores with relay.

In `catch-up:66`, run without `--settle 1`, one node is killed and starts again 30 s later. It is caught up once its consumer is live.
Every run completed all 660 blocks.

| Machine | Caught up after; target 30 s | The peers' delivery p99; target 50 |
| --- | --- | --- |
| B | 14.9, 15.0 and 15.6 s | 2.6, 2.7 and 3.5 |
| A, with logs on a tmpfs | 16.3, 16.5 and **32.7 s** | 3.9, 4.9 and 14 |
| A | 17.9, **39.0 and 40.4 s** | **850, 950 and 2,200** |

On A the four nodes' live blocks alone take nearly all that the disk gives. In the slow run on a tmpfs, the host held back the machine's cores.
Of B's 15 s, 12 are the time that three peers take at the default `serve-rate`.

The [audit's](../audit/README.md) `catch-up` times from the leader's call, so with the hop through the tree. On B it gives 15.9–16.2 s, and a p99 of 16–21 for the peers meanwhile.

### Many nodes on one machine

On B, two runs each: 30 blocks of 20 kB. Times are medians over the blocks, from the leader's send. Every node
completed every block.

| Nodes | To 50% | To 99% | To all | Packets in a second, median | Relay out, median and worst kB/s | Repair in, median kB/s | Worst memory; target 24 MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 25 | 2.8–3.1 | 2.9–3.4 | 2.9–3.4 | 165 | 165, 327 | 2.4 | 13.2 MiB |
| 250 | 13 | 14 | 14 | 160 | 189, 453 | 2.4 | 13.1 MiB |
| 2,500 | 193–209 | 209–225 | 209–225 | 160 | 193, 563 | 5.5 | 14.1 MiB |

At 2,500 the nodes take most of the machine's cores, which sets the times. With 200 kB blocks, lies and faults, nodes of a 50-node testnet peak at 16 to 25 MiB.
[Fleet](../docs/fleet.md) has figures across machines.

```sh
keelway testnet --dir TMPFS --nodes 2500 --seconds 12 --noise 0 --lies --block-bytes 20kB --start-in 29 --interval 4 \
    --node-arg=--log-limit=1200KiB
```

## The core against Firedancer

Version 0.1.0, on B at a load of 6 to 17: five interleaved pairs on one pinned core, as median and range. The peer is the FEC resolver of
Firedancer 178b48fe, in the fastest of its builds by gcc 12, gcc 16 and clang 23.

| Capture | Firedancer | Keelway | Ratio of each pair | Target |
| --- | --- | --- | --- | --- |
| `honest`, µs a set | 165 (158–166) | 68.6 (68.0–70.6) | 2.34 (2.33–2.42) | 2; the aim of 2.5 is missed |
| `forged`, µs a packet | 25.3 (24.9–25.6) | 1.58 (1.54–1.62) | 16.2 (15.3–16.4) | 10 |
| `full`, core-seconds for 300,000 packets | 1.80 (1.76–1.90) | 0.319 (0.273–0.343) | 5.66 (5.53–6.54) | 5 |

```sh
keelway testnet capture full --out full --blocks 3    # 3 for honest too, and 19 for forged
keelway bench core full/fragments.pcap --schedule full/schedule.json --chain-version 4242 --json
```

The comparison leaves out:

- Sockets, disk, relay and consumers, on both sides.
- Batch size. Keelway gets full batches from a capture. Live batches are smaller, and a check in one costs several times as much.
- Start-up. Firedancer's memory is touched before its clock starts. Keelway's page faults and table building are timed.
- The rules between sets. Keelway's time includes them, and Firedancer checks them in parts that are not timed.
- Other shapes, which Firedancer refuses, and CPUs without AVX-512.

Against 32:32, each fragment used costs Keelway 1.12 times as much in mixed shapes (1.01–1.16), and 0.91 times in data-only sets
(0.80–2.13), at a load of 31. The target is 2. Counted by packets received, data-only sets cost 2.18 times as much, as they come with no cheap duplicates.

## Commands

Version 0.1.0, on B beside other work. Times include starting the process. `crates/keelway/benches/reads.py commands` gives the `tail` and `fetch` rows,
five runs each.

| Command | Usual size | Larger |
| --- | --- | --- |
| `tail` of a backlog | 4 MB blocks: 734–796 MB/s | 40 MB blocks: 843–873 MB/s |
| `tail --json` | 549–575 MB/s | 618–645 MB/s |
| `fetch` from the log | 17–22 ms | 120–137 ms |
| `fetch` from a peer | 56–62 ms | 452–516 ms |
| `replay --json` of a `full` capture | 189,342 packets: 0.60–0.77 s | 1,893,420 packets: 5.7–7.0 s |
| `proof verify`, with loading the schedule | 432,000 slots: 0.10–0.21 s | 4,320,000 slots: 1.4–2.5 s |
| `log verify` | a full 16 GiB log: 32–35 s | |

## The network model, for 0.3.0

These are the figures of 0.3.0, beside the targets that we had set. [Relay](../docs/relay.md#modelled) has the method and the current figures.

| Case | p50, ms | p99, ms | Target | Verdict |
| --- | --- | --- | --- | --- |
| No fault | 19 | 140 | Every block everywhere, 99% without repair | met: 99.97% |
| A Turbine-shaped tree, for comparison | 23 | 116 | Keelway takes at most half as long | **missed** |
| The largest stake dies | 19 | 140 | p99 rises at most 10 ms, from the first slot | met: 0.1 ms |
| A third of the stake crashes; from 2 s on | 25 | 154 | p99 within 50 ms of calm | met: 16 ms |
| 40% crashes; from 2 s on | 31 | 158 | the same | met: 18 ms |
| The largest hosting network, 23%, crashes; from 2 s on | 21 | 148 | the same | met: 8 ms |
| The smallest fifth of the stake withholds | 111 | 159 | Every block within 400 ms of calm | met: 138 ms |
| A random third withholds | 144 | 305 | the same | **missed**: 99% within 290 ms, the last after 1.0 s |
| One set is lost to one node: time to repair it | 41 | 298 | Two round trips to a near peer, plus 50 ms | met at the median, **missed** from about p90 |

In the first 2 s after a crash, p99 was 213 ms with a third dead. With 40% dead it was 2.3 s, and 2 of 7,405 blocks were missing.
The real stakes and round trips of epoch 860 gave 23 and 149 ms with no fault, and 28 and 136 ms for Turbine. Links without limit gave about 12 and 114 ms for one hop.
The fleet of small machines gave 231 and 293 ms at 100 Mbit/s, 154 and 213 at 200, and 121 and 182 at 400.

Run again for 0.4.0, whose repair polls less, every verdict stayed the same. The slowest block with a random third withholding took 1.14 s longer than with no fault, where it had taken 1.0 s.
With 40% dead, the first 2 s improved to a p99 of 0.8 s, and no block was missing. The real tables and the links without limit were not run again.
