# Figures of earlier versions

This is the performance page of 0.2.0, with figures of 0.1.0 and of the first baseline, and then [that of 0.3.0](#the-performance-page-of-030). [Performance](../docs/performance.md) has the current ones.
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
[Testnet](../docs/internals/testnet.md) defines the loads and measures. Each range covers three runs, and every run starts a fresh node.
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

The [audit's](../testing/audit/README.md) `catch-up` times from the leader's call, so with the hop through the tree. On B it gives 15.9–16.2 s, and a p99 of 16–21 for the peers meanwhile.

### Many nodes on one machine

On B, two runs each: 30 blocks of 20 kB. Times are medians over the blocks, from the leader's send. Every node
completed every block.

| Nodes | To 50% | To 99% | To all | Packets in a second, median | Relay out, median and worst kB/s | Repair in, median kB/s | Worst memory; target 24 MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 25 | 2.8–3.1 | 2.9–3.4 | 2.9–3.4 | 165 | 165, 327 | 2.4 | 13.2 MiB |
| 250 | 13 | 14 | 14 | 160 | 189, 453 | 2.4 | 13.1 MiB |
| 2,500 | 193–209 | 209–225 | 209–225 | 160 | 193, 563 | 5.5 | 14.1 MiB |

At 2,500 the nodes take most of the machine's cores, which sets the times. With 200 kB blocks, lies and faults, nodes of a 50-node testnet peak at 16 to 25 MiB.
[Fleet](fleet-of-0.5.0.md) has figures across machines.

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

These are the figures of 0.3.0, beside the targets that we had set. [Relay](../docs/internals/relay.md#modelled) has the method and the current figures.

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

## The performance page of 0.3.0

At full load, 300,000 packets a second, a lone node on an AVX2 machine takes about 2 cores. It has each set on disk and at a consumer within
7 ms at p99. A member with the mean stake takes about 2.3 cores, relay included. Against 0.2.0, a lone node needs a quarter less CPU and a member
40% less, but a lone node's p99 is higher.

Every honest block completed under each lying leader below. **A node that is short of CPU loses blocks:** under 500,000 forgeries a second on two
AVX2 cores, or on four if they come in groups of 16.

Times are in milliseconds unless a unit is given. Each **miss** of a target is in bold. A range covers three runs, the worst included.

### Method

The machines are idle Linux VMs with 32 AMD EPYC cores (family 25: AVX2 and SHA-NI, no AVX-512), ext4 on a virtual disk, and `net.core.rmem_max`
at 4 MiB. Version 0.3.0 is commit 12f80a4, or 35b7dfc where a case has a †. It ran alternately with 0.2.0 (27597a1), under the same testnet. No run had a violation.

Delivery is timed from the send that completes a set until another process holds its bytes, with the sync. [Testnet](../docs/internals/testnet.md) defines the loads and measures.
`bench/node.py` turns each case into a `keelway testnet` command, and the number after the colon is its length in seconds. The member cases need `nft`.

```sh
cargo build --release
bench/node.py --flags '--start-in 1.5 --settle 2 --node-arg=--log-limit=2GiB' full:10 'large-member:4 --kernel-segments'
```

To time another build, add `--program FILE` to the flags.

### A lone node

`full:10` ran six times, three on each commit. Every block completed, and no packet was lost or turned away.

| Full load | 0.3.0 | 0.2.0 | Target |
| --- | --- | --- | --- |
| Cores | **1.87–2.26** | 2.52–2.87 | half of 0.2.0's |
| Delivery p50 | 1.2–1.7 | 1.2–1.4 | |
| Delivery p99 | **3.6–6.9** | 2.4–3.6 | no worse than 0.2.0's |
| Delivery p99.9 | **6.8–24** | 4.6–11 | half of 0.2.0's |
| Last set to `block`, p99 | 4.7–10.0 | 2.6–5.6 | 10 |
| Sync p99 | 0.6–1.5 | 0.6–0.9 | |
| Peak MiB, before the window is full | 64–72 | 52–54 | 512 |

Every block completed in these too, but for the last row.

| Case | Load | Measure | 0.3.0 | 0.2.0 | Target |
| --- | --- | --- | --- | --- | --- |
| `late-set:5` | a late set releases 20 MB | p99 | **50–80** | 109–117 | half of 0.2.0's |
| `data-only:4` | sets of 32:32, with no parity sent | p99 | **4.2–4.5** | 4.9–5.4 | 2.5 |
| `backlog:10` | full, and a consumer reads a backlog | its GB/s | **0.93–0.95** | 0.93–1.09 | 2 |
| | | live p99 | 4.9–6.1 | 4.9–7.6 | up by half at most |
| `busy-disk:6` | full, and another program syncs | p99 | **38–51** | 40–46 | a bare write's, plus 2 |
| | | a bare synced write's p99 | 18–28 | 20–26 | |
| `light:6` † | about 1,000 packets a second | p99 | 1.8–2.0 | 3.1–3.5 | |
| | | cores | **0.13–0.15** | 0.08–0.10 | half of 0.2.0's |
| | | threads | **18**; 6 with `owners = 1` | 13 | 6 |
| `1-core:5` | full, on one core | blocks of 12 | 2–3 | | all, but with AVX-512 |

### Lying leaders †

Each node has four cores, and `wide-sets` has four nodes. Honest blocks shrink to keep the total near full load. Every honest block completed.
The target is an honest p99 of 50, and the aim is 10. [Worst cases](../docs/internals/worst-cases.md) has the most that one leader can cost.

| Case | Honest p99 | The same with `CASE:6 --lie-every 3` | Cores, both | Peak MiB, both |
| --- | --- | --- | --- | --- |
| `parity-overlaps:7` | 22–29 | 10.5–23 | 1.8–2.3 | 93–100 |
| `unfinished-sets:13` | 6.3–40 | 7.2–9.0 | 1.7–2.0 | 149–196 |
| `wide-sets:7` | 14.6–16.4 | 43, **55 and 56** | 2.3–2.8 | 142–168 |
| `overlaps:10` | 2.5–5.2 | 4.9–5.6 | 1.7–2.1 | 63–71 |

In `holes:58`, four nodes have small blocks, every second slot is hostile, and a node is down for 6 s. Every honest block completed, with a p99 of 9.7–12.3.
The node caught up in 0.35–0.46 s.

### Forgeries

These come on top of full load. The target is every block, with a p99 of 50, or of 10 for `flood`.

| Case | Hostile packets a second | Cores given | 0.3.0 | 0.2.0 |
| --- | --- | --- | --- | --- |
| `flood:4` | 700,000, forged or replayed | 6 | every block; p99 **25, 26 and 66** | every block; p99 24–25 |
| `full:3 --attack siblings --node-cores 4 --siblings 1` † | 500,000 single forgeries | 4 | every block; p99 18–30 | |
| `full:3 --attack siblings --node-cores 4 --siblings 16` † | 500,000, 16 under each bogus root | 4 | **0, 3 and 4 blocks of 7** | 0 of 7 |
| `siblings:3 --siblings 1` † | 500,000 single forgeries | 2 | **0 blocks of 7** | 0 of 7 |
| `siblings:4` † | 500,000, two under each bogus root | 2 | **0 blocks of 10** | |

### Clusters

#### One member of 2,500

One real node relays full load to a peer list of 2,500 addresses. It completed every block and did all of its duty in each run.

| Case | Stake over the mean | Datagrams a second | Cores | Target for cores | Delivery p99; target 0.2.0's | A fragment leaves, p99; target 5 |
| --- | --- | --- | --- | --- | --- | --- |
| `member:6`, 0.2.0 | 1 | 208,000 | 3.76–3.83 | | 4.6, 5.0 and 20 | 4.5–5.1 |
| `member:6` | 1 | 209,000 | **2.28–2.34** | 1.7 | **5.1–5.8** | **7.4–8.7** |
| `large-member:5` | 32 | 6.6 million | **6.6–7.3** | 5.1 | **4.9–5.5** | **5.1–5.9** |
| `large-member:4 --kernel-segments` | 32 | 6.6 million | 9.7–9.9 | | 6.1–6.8 | 18–25 |

The targets for cores are 0.45 and 1.35 times what 0.2.0 takes at the mean stake. [Relay](../docs/internals/relay.md#modelled) has modelled figures for a whole network,
and [Fleet](fleet-of-0.5.0.md) has real machines.

#### Faults at full load

All nodes share one machine and its disk. Every block completed. The senders ran up to 0.7–1.9 s late, so the load was burstier than planned.

| Case | Measure | 0.3.0 | Target |
| --- | --- | --- | --- |
| `largest-dies:12`: the largest of six stakes is down for 4 s | p99 from the leader's send, in the worst second | 41, **70 and 84** | 50 |
| | the other nodes' delivery p99 | 13–21 | 50 |
| | caught up after | 4.2–5.3 s | |
| `takeover:10` †: a spare takes a live member's identity | until it relays and every peer has followed | 20–33 | |
| | p99 from the leader's send, in the worst second | 33, 34 and 80 | |

### On a second machine

Commit 44ce33f, on an idle 32-core VM with AVX-512. Every block completed, except on one core.

| Case | 0.3.0 | 0.2.0 | Target |
| --- | --- | --- | --- |
| `full:10`, three alternating runs: cores; p99; p99.9 | **1.65–1.87**; 2.1–3.3; **4.5–5.8** | 2.34–2.49; 2.2–3.7; 3.3–8.7 | half; no worse; half |
| `1-core:5`, one run | **4 blocks of 12** | | every block |
| The 30 s outage below, one run | caught up after **22.8 s**. The others' p99 was at most 13; live blocks reached the returning node's consumer within **6.8 s** | | 15 s; p99 of 50 |

### Measured before the release

These are from earlier commits of 0.3.0, on other machines. The links have the commands and conditions.

| Case | Measured | Target |
| --- | --- | --- |
| [Full load with AVX-512](one-owner.md), 8-core VM, a1f9755 | **0.76–0.85 cores**, against 1.30–1.33 for 0.2.0. p99 1.1–1.2, against 1.3–1.7. **p99.9 1.8**, against 1.7–3.6 | half the cores and p99.9; p99 no worse |
| [Full load on one core](one-owner.md) with AVX-512 | **1 to 4 blocks of 15 lost**; not repeated since the node got more sockets | every block |
| [Four nodes on one disk, one down for 30 s](outages-and-gaps.md#fill-rate) at full load, with a window of 8 s | caught up after **17.4 s, 17.9 s, and not within 23 s**. The others' p99 was **68 to 2,818** | 15 s; p99 of 50 |
| [Restart of an archive](history.md), until a consumer's first batch; five runs, warm caches | 0.23–0.37 s with a million slots; 0.72–0.90 s with a million files | 2 s |
| [2,500 nodes on one 32-core machine](testnet-measures.md), with faults, 63cd5ce | **Fails.** CPU and disk saturate: 52,147 of 92,500 blocks in time, 950 gaps over blocks that peers held, and 93 lies unreported. 500 nodes pass | passes |
| [`keelway bench core`](one-owner.md), ns a packet | honest: 554–575, against 556–572 for 0.2.0. Forged: 2,044–2,167, against 1,896–1,988 | |

Firedancer was not run against this version. [The core of 0.1.0](figures-of-earlier-versions.md#the-core-against-firedancer) was 2.3 times as fast as its
FEC resolver on honest traffic, 16 times on forgeries and 5.7 times at full load. The core is no faster than in 0.2.0, so the targets of 3, 16 and 6.5 count as **missed**.

### What these figures leave out

- Packets cross loopback, so the kernel's receive path runs on the senders' cores and is not in the node's CPU time. A real network card adds it.
- A sync of a virtual disk may end in its host's cache. A slower sync adds to every latency.
- The runs are short. Each starts a fresh node, and its worst delays are mostly in the first two seconds. Memory grows until the window is full, after about a minute.
- A lone node neither relays nor repairs, and the member serves no repair.
- The hosts have other tenants, and in some runs they held back the machine's cores.
- The 30-minute run, latency against offered load, restart on a full log and the commands' speeds were last measured on [earlier versions](figures-of-earlier-versions.md).
