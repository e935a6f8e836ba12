# The figures after 0.6.0

The series are in order of time, and end with [those of 0.7.0](#the-figures-of-070).

432e531b ran in turn with 0.6.0 (5aab8417), three times each, under the testnet of 432e531b.
The machine was a fresh 32-core VM: AMD EPYC of family 25, model 1 (Zen 3, no AVX-512), Linux 6.18, ext4, `rmem_max` of 4 MiB. Both were release builds without `stamps`.
A round ran every case on 0.6.0, and then every case on 432e531b, so two minutes lie between the runs of a pair. Each run was

    bench/compare.py --keelway NEW --build b=BUILD --rounds 1 --floor-seconds 0 CASE:SECONDS

with `--floor-seconds 2` for the three cases that have a floor. `--content` was the one block, of 949 kB, that `keelway replay` gives for the Solana testnet capture.

**The VM's host was busy, and more so in the runs of 0.6.0.** Only the third round compares the builds fairly. The blocks that 0.6.0 lost in the first two do not show a gain.

| CPU time that the host held back, in about 115 s | Round 1 | 2 | 3 |
| --- | --- | --- | --- |
| 0.6.0 | 60.5 s | 56.6 s | 0.5 s |
| 432e531b | 30.5 s | 5.6 s | 1.7 s |

## Targets

Times are p99 in ms. The three undisturbed runs of the sleeping floor in `follow` had 0.51 to 0.77, and the one in `early` 0.65.

| Case | Target | Measured | Verdict |
| --- | --- | --- | --- |
| Durable ranges | twice the floor; half of 0.6.0's | 2.9–6.0, against 3.8–7.6 | both missed |
| With 10 ms flushes | 30 | 38–39, against 65–68 | missed |
| Early ranges | the floor; a third of 0.6.0's | 1.25–3.8, against 2.6–6.5 | both missed. Two runs beat their floors, which were disturbed |
| With dedicated cores | 0.6 of the sleeping floor | 0.88–1.18 | missed, and on 2.25–2.53 cores where 0.6.0 took 1.77–2.02 |
| Early, with 10 ms flushes | 2 | 1.38–4.7 | met in two runs of three |
| Early, beside a sync of 1 s | 10 | 1.38–7.0 | met |
| Early, at peak load | 2 | 3.4–4.7 | missed |
| Bytes written: random; with early consumers | 1.2; 1.1 | 1.09–1.14; 1.04–1.05 | met |
| For the real block | half of that | 1.10–1.13 | missed |
| Peak load, for 5 s and not the target's 10 minutes | every block; 5; 4 cores | every block; 4.7–25; 2.93–3.88 | the p99 was met in one run of three. **Worse than 0.6.0** in round 3: 6.3 against 4.9 |
| As a member | all of its duty; 6 | all; 8.1–22 | missed. **Worse** in round 3: 8.1 against 7.4 |
| In bursts; with uneven blocks | every block; 10 | 48–65; 28–42, and **4 blocks of 20 lost** in round 1 | missed |
| Small blocks in bursts | 3 | 13.6–14.1 | missed. **Worse** in round 3: 13.8 against 11.5 |
| Cores at full load | 1.2 | 1.54–1.79 | missed |

Two later series below have the other cases, and `follow` and `early` on a quiet host.

## Every run

A cell is p50, p99 and p99.9 in ms, cores, peak MiB, bytes written for each byte of a block, and blocks. `inf` means that sets never came, and `~N` that the senders were N ms late.
`leave` is the p99 until a fragment was relayed. No run had a violation. 0.6.0 has no `Follow`, and was read by `Subscribe`.

| Case | Build | Round 1 | 2 | 3 |
| --- | --- | --- | --- | --- |
| `follow:5` | 0.6.0 | 1.41 4.2 7.2 1.76 64 2.23 12/12 | 1.47 7.6 11.3 1.81 65 2.22 12/12 | 1.28 3.8 5.6 1.66 63 2.23 12/12 |
| | 432e531b | 1.57 6.0 9.0 1.79 68 1.09 12/12 | 1.22 4.1 6.9 1.69 67 1.12 12/12 | 1.09 2.9 7.9 1.54 67 1.14 12/12 |
| `follow:4 --content` | 0.6.0 | 2.0 8.2 11.8 1.91 65 2.17 10/10 | 1.60 5.5 8.2 1.77 65 2.18 10/10 | 1.09 2.3 4.9 1.59 63 2.31 10/10 |
| | 432e531b | 1.44 4.6 7.6 1.79 66 1.10 10/10 | 1.15 2.1 4.2 1.65 65 1.13 10/10 | 1.15 2.4 12.0 1.65 66 1.13 10/10 |
| `follow-slow-disk:4` | 0.6.0 | 42 65 70 1.39 74 2.12 10/10 | 43 68 72 1.70 75 2.07 10/10 | 42 65 68 1.36 75 2.09 10/10 |
| | 432e531b | 21 38 41 1.40 75 1.04 10/10 | 23 39 42 1.54 78 1.04 10/10 | 20.0 38 41 1.21 81 1.04 10/10 |
| `early:5` | 0.6.0 | 1.41 3.4 9.7 1.74 64 2.22 12/12 | 1.79 6.5 10.5 1.93 65 2.21 12/12 | 1.25 2.6 5.2 1.68 63 2.23 12/12 |
| | 432e531b | 0.36 1.95 4.4 1.68 68 1.05 12/12 | 0.62 3.8 8.7 1.89 71 1.05 12/12 | 0.34 1.25 4.4 1.55 67 1.05 12/12 |
| `early-dedicated:4` | 0.6.0 | 1.28 2.5 6.1 1.84 62 2.20 10/10 | 1.76 28 36 2.02 71 2.17 10/10 | 1.09 3.6 8.1 1.77 62 2.30 10/10 |
| | 432e531b | 0.21 0.90 2.9 2.33 65 1.05 10/10 | 0.28 1.18 1.63 2.53 66 1.05 10/10 | 0.18 0.88 5.9 2.25 65 1.05 10/10 |
| `early-slow-disk:4` | 0.6.0 | 41 63 68 1.37 73 2.12 10/10 | 41 65 70 1.48 73 2.10 10/10 | 40 62 66 1.32 73 2.09 10/10 |
| | 432e531b | 0.48 4.7 10.5 1.76 92 1.04 10/10 | 0.38 1.47 6.8 1.70 88 1.04 10/10 | 0.32 1.38 6.9 1.50 88 1.04 10/10 |
| `early-hung-sync:6` | 0.6.0 | 1.73 1180 1180 1.55 164 2.03 15/15 | 2.2 1147 1180 1.74 166 2.01 15/15 | 1.47 1114 1114 1.50 164 2.04 15/15 |
| | 432e531b | 0.67 7.0 13.8 1.91 182 1.04 15/15 | 0.37 2.3 5.4 1.67 167 1.04 15/15 | 0.31 1.38 4.4 1.47 165 1.04 15/15 |
| `early-consumers:4` | 0.6.0 | 2.4 15.6 23 3.21 73 2.15 10/10 | 1.95 5.5 10.0 2.98 69 2.18 10/10 | 1.44 3.3 6.7 2.72 66 2.29 10/10 |
| | 432e531b | 0.75 3.4 6.1 3.43 75 1.05 10/10 | 0.72 3.9 7.3 3.45 71 1.05 10/10 | 0.61 2.7 5.4 3.20 72 1.05 10/10 |
| `early-peak:4` | 0.6.0 | inf inf inf 4.56 192 13.98 2/20 ~59 | inf inf inf 4.88 189 3.69 8/20 | 3.5 8.4 11.8 4.06 80 1.88 20/20 |
| | 432e531b | 2.1 4.5 7.0 3.18 81 1.04 20/20 | 2.2 4.7 9.0 3.27 82 1.04 20/20 | 1.92 3.4 6.3 2.92 80 1.04 20/20 |
| `peak:5` | 0.6.0 | 43 inf inf 5.24 132 2.35 18/25 | inf inf inf 5.12 176 5.46 7/25 | 2.5 4.9 14.8 3.14 79 1.97 25/25 |
| | 432e531b | 4.0 25 30 3.88 97 1.06 25/25 | 3.1 4.7 7.4 3.17 77 1.06 25/25 | 2.9 6.3 14.3 2.93 80 1.07 25/25 |
| `peak-member:4` | 0.6.0 | 3.9 9.7 12.5 4.54 64 1.81 20/20 leave 10.0 duty 1.02 | inf inf inf 5.73 175 16.29 2/20 leave 156 duty 0.98 | 2.9 7.4 14.3 4.04 65 1.90 20/20 leave 7.7 duty 1.02 |
| | 432e531b | 4.0 22 25 4.15 94 1.06 20/20 leave 17.9 duty 1.00 | 3.7 8.7 12.3 3.85 86 1.05 20/20 leave 7.9 duty 1.00 | 3.5 8.1 10.8 3.88 83 1.06 20/20 leave 9.0 duty 1.00 |
| `peak-bursts:4` | 0.6.0 | inf inf inf 4.54 285 26.96 1/20 ~55 | 74 inf inf 5.53 146 5.01 7/20 | 24 58 61 5.13 83 1.60 20/20 |
| | 432e531b | 22 65 76 3.52 90 1.05 20/20 | 17.9 50 52 3.38 81 1.05 20/20 | 18.9 48 53 3.38 81 1.05 20/20 |
| `peak-uneven:4` | 0.6.0 | 47 inf inf 5.43 117 2.97 15/20 | inf inf inf 5.04 191 3.96 9/20 ~56 | 16.9 80 98 4.92 81 1.77 20/20 |
| | 432e531b | 37 inf inf 3.72 142 1.39 16/20 ~66 | 3.8 28 31 3.02 82 1.07 20/20 | 11.3 42 46 3.47 86 1.06 20/20 |
| `small-bursts:4` | 0.6.0 | 10.2 24 26 0.67 72 2.30 20/20 | 9.2 22 23 0.68 72 2.31 20/20 | 7.0 11.5 11.8 0.56 68 2.30 20/20 |
| | 432e531b | 7.3 14.1 15.1 0.51 72 1.05 20/20 | 7.7 13.6 13.8 0.56 71 1.05 20/20 | 6.9 13.8 14.3 0.51 72 1.05 20/20 |

The floor ran just before each of these. A cell is p50, p99, p99.9 and cores. A `!` marks a p99 of over four times the p50, which 11 of the 18 had, so the disk or the host disturbed round 3 too.

| Before | Of | Round 1 | 2 | 3 |
| --- | --- | --- | --- | --- |
| `follow` | 0.6.0 | 0.36 0.77 2.7 0.81 | 0.33 0.60 1.95 0.80 | !0.36 2.6 4.8 0.81 |
| | 432e531b | !0.52 4.0 9.4 0.80 | !0.58 5.0 8.1 0.80 | 0.33 0.51 0.63 0.79 |
| `early` | 0.6.0 | !0.44 3.2 9.2 0.81 | !0.70 3.4 4.9 0.80 | !0.37 2.3 5.0 0.78 |
| | 432e531b | !0.39 3.0 7.4 0.79 | 0.35 0.65 1.03 0.82 | !0.35 2.1 4.7 0.82 |
| `early-dedicated` (spinning) | 0.6.0 | 0.40 0.83 2.9 1.39 | 0.36 1.41 4.7 1.42 | 0.34 0.67 0.85 1.37 |
| | 432e531b | !0.37 2.7 6.1 1.40 | !0.39 1.80 3.8 1.39 | !0.27 4.2 8.0 1.52 |

## Uneven loads, at 08d9535d

The method is the same, on a fresh VM. The host held back under 0.5 s a run (5.5 s in the run with the ten minutes).

| Case | Build | Round 1 | 2 | 3 |
| --- | --- | --- | --- | --- |
| peak-short-slots:4 | 0.6.0 | 2.6 6.9 9.0 3.39 75 2.00 40/40 | 68 125 129 5.80 79 1.91 40/40 | 3.2 6.7 8.2 3.86 74 1.95 40/40 |
| | now | 2.9 4.4 7.7 2.91 94 1.06 40/40 | 3.1 5.1 10.0 3.15 96 1.06 40/40 | 2.8 4.5 8.2 3.03 94 1.07 40/40 |
| peak-loops:6 | 0.6.0 | 58 inf inf 5.75 122 1.96 29/30 ~92 | 104 inf inf 5.89 133 3.10 19/30 | 56 2064 2064 5.59 126 1.94 30/30 |
| | now | 23 72 86 3.74 85 1.06 30/30 | 8.4 82 94 3.77 116 1.07 30/30 | 3.1 4.9 6.7 3.41 82 1.06 30/30 |
| peak-liars:6 | 0.6.0 | 11.0 65 66 4.80 410 2.18 20/20 | 7.0 inf inf 4.41 401 2.32 19/20 | 5.6 40 42 4.28 409 2.22 20/20 |
| | now | 3.8 32 36 3.47 275 1.19 20/20 | 3.7 30 32 3.42 279 1.19 20/20 | 3.5 18.9 20.0 3.19 272 1.20 20/20 |

Ten minutes, once, not on 0.6.0:
`keelway testnet --nodes 1 --load peak --node-cores 8 --consumer-cores 1 --seconds 600 --start-in=2.5 --settle=2 --node-arg=--log-limit=16GiB`
Passed. 1,017,705 packets a second, 3000/3000 blocks, p50 2.5, p99 5.4, p99.9 44, max 557 ms; 3.04 cores, 260 MiB, 1.09 written, no socket drop, no violation, senders 12 ms late at most.
Syncs: p99 0.78, max 83 ms. Each second's p99: median 3.5; over 5 ms in 49 of 600; over 50 ms in one (541 ms at second 401, not traced).

## On a quiet host, at 87390f62

The host held back 0.3 to 1.1 s a run, but 11.8 s in round 3 of 87390f62.

| Case | Build | Round 1 | 2 | 3 |
| --- | --- | --- | --- | --- |
| follow-behind:33 | 0.6.0 | 1573 2884 2884 1.64 81 2.25 82/82 | 1212 2490 2490 1.72 80 2.24 82/82 | 1606 2884 2949 1.63 85 2.25 82/82 |
| | now | 1.57 78 102 1.66 84 1.15 82/82 | 1.41 88 109 1.69 84 1.15 82/82 | 2.0 98 115 1.74 85 1.14 82/82 |
| 8-cores-small-sets:4 --speed 3 (856k/s) | 0.6.0 | inf, 4.32 cores, 456 MiB, 1/30 | inf 4.28 456 3/30 | inf 4.17 457 3/30 |
| | now | inf 6.12 460 9/30 | inf 6.14 460 8/30 | inf 6.02 460 6/30 |
| follow:4 | 0.6.0 | no time | 1.22 2.2 3.6 1.63 63 2.30 10/10 | 1.05 2.3 3.9 1.65 63 2.31 10/10 |
| | its floor | | 0.39 0.75 2.5 0.84 | 0.42 0.73 0.90 0.86 |
| | now | no time | 1.02 1.73 5.0 1.53 66 1.14 10/10 | 1.25 2.0 2.7 1.75 66 1.12 10/10 |
| | its floor | | 0.35 0.52 0.78 0.81 | 0.50 0.85 1.18 0.93 |
| early:4 | 0.6.0 | no time | 1.25 2.7 4.2 1.64 64 2.21 10/10 | 1.09 1.95 3.2 1.59 63 2.31 10/10 |
| | its floor | | 0.37 0.60 1.96 0.87 | 0.32 0.50 0.99 0.76 |
| | now | no time | 0.32 0.75 2.8 1.58 66 1.05 10/10 | 0.38 0.97 1.66 1.66 66 1.05 10/10 |
| | its floor | | 0.32 0.45 0.54 0.80 | 0.44 0.80 0.93 0.84 |

Highest rate, one bisection each, with runs of 3 s:

| Case | 0.6.0 | Now |
| --- | --- | --- |
| 4-cores | 825k/s 3.8 26 28 3.42 81 1.11 20/20 | 900k/s 5.0 25 35 3.44 91 1.05 22/22 |
| 8-cores | 825k/s 3.3 17.9 20.0 4.39 80 1.06 20/20 | 1200k/s 3.8 25 27 4.06 83 1.05 30/30 |
| 16-cores | 825k/s 3.3 18.4 26 4.41 82 1.06 20/20 | 1050k/s 4.7 28 30 5.32 78 1.05 26/26 (the round with 11.8 s held back) |
| 8-cores-small-sets | 499k/s 10.0 1966 2228 3.98 406 2.05 13/13 | 713k/s 8.4 28 32 5.11 156 1.22 18/18 |

Submitting 40 MB, in ms: each round's median (and the range of all blocks).

| Way | 0.6.0 | Now |
| --- | --- | --- |
| `--bench submit`, a call for each set | 1037, 1031, 1049 (890-1106) | 600, 624, 750 (534-801) |
| `--bench submit`, `submit_sets` | 409, 358, 334 (284-467) | 276, 301, 331 (264-361) |
| full_block_overruns_slot.py calls=1x1 (four nodes) | 941, 890, 923 (857-1005) | 570, 548, 670 (529-681) |
1x1 is over 400 ms, so bug 520 stays open.

## With shards and tickets, at 753b232c

The method is the same. The host held back 1 to 6 s of CPU time from each run of 0.6.0, and 4 to 11 s from the longer ones of 753b232c. The third `follow` of 0.6.0 had a disturbed floor; a filter lost the floors' figures.

| Case | Build | Round 1 | 2 | 3 |
| --- | --- | --- | --- | --- |
| `follow:4` | 0.6.0 | 1.25 2.8 6.7 1.78 64 2.22 10/10 | 1.18 2.5 5.2 1.67 62 2.30 10/10 | 1.31 18.9 47 1.78 67 2.20 10/10 |
| | now | 1.15 2.4 5.5 1.75 70 1.13 10/10 | 1.25 2.7 5.1 1.72 70 1.12 10/10 | 1.22 3.5 6.8 1.74 71 1.12 10/10 |
| `follow-wrapped:9` | 0.6.0 | 1.15 1.82 2.2 1.75 65 1.66 22/22 | 1.12 1.79 2.2 1.60 65 1.67 22/22 | 1.28 2.2 3.1 1.74 67 1.65 22/22 |
| | now | 1.05 3.1 4.5 1.87 75 1.14 22/22 | 0.81 1.60 3.0 1.78 74 1.15 22/22 | 0.80 2.4 5.4 1.74 76 1.15 22/22 |
| `follow-slow-disk:4` | 0.6.0 | 42 66 72 1.41 78 2.09 10/10 | 40 62 68 1.38 73 2.04 10/10 | 42 65 68 1.55 74 2.10 10/10 |
| | now | 20 29 37 1.66 87 1.05 10/10 | 20 30 40 1.74 86 1.05 10/10 | 20 28 35 1.70 86 1.05 10/10 |
| `early:4` | 0.6.0 | 1.15 2.5 4.6 1.67 64 2.30 10/10 | 1.15 2.3 5.1 1.63 63 2.30 10/10 | 1.53 2.8 4.0 1.89 64 2.19 10/10 |
| | now | 0.35 1.34 3.4 1.77 72 1.05 10/10 | 0.37 1.41 4.2 1.70 71 1.05 10/10 | 0.37 1.22 3.5 1.80 74 1.05 10/10 |
| `peak:5` | 0.6.0 | 4.0 10.2 11.5 4.67 81 1.89 25/25 | 3.5 6.7 9.2 4.03 80 1.92 25/25 | 3.1 8.7 16.9 3.86 82 1.91 25/25 |
| | now | 2.7 5.0 7.8 3.40 83 1.06 25/25 | 2.9 4.7 8.2 3.75 83 1.06 25/25 | 2.8 5.5 11.3 3.62 84 1.06 25/25 |
| `peak-member:4` | 0.6.0 | 47 inf inf 6.18 113 2.07 18/20 | 5.1 51 53 5.23 64 1.82 20/20 | 51 111 117 5.42 70 1.92 20/20 |
| | now | 3.0 6.9 8.7 4.58 95 1.06 20/20 | 3.1 8.2 13.1 4.57 95 1.06 20/20 | 3.0 7.4 13.1 4.47 94 1.06 20/20 |
| `peak-bursts:4` | 0.6.0 | 43 inf inf 5.38 128 2.23 15/20 | 35 inf inf 5.46 86 1.99 18/20 | 45 inf inf 5.50 121 2.75 13/20 |
| | now | 6.4 33 38 3.93 141 1.04 20/20 | 6.5 27 32 3.95 143 1.04 20/20 | 5.8 25 29 3.96 109 1.04 20/20 |
| `peak-uneven:4` | 0.6.0 | 5.2 68 88 4.15 82 1.66 20/20 | inf inf inf 5.62 141 7.28 8/20 | 40 inf inf 5.41 122 2.37 17/20 |
| | now | 3.3 9.7 11.8 3.60 84 1.06 20/20 | 3.2 8.7 10.5 3.56 84 1.06 20/20 | 3.4 11.3 14.8 3.63 91 1.06 20/20 |
| `peak-liars:5` | 0.6.0 | 4.9 70 70 4.22 341 2.20 17/17 | 34 inf inf 4.51 323 2.53 15/17 | 5.1 37 38 4.27 337 2.18 17/17 |
| | now | 4.0 13.8 17.9 4.04 254 1.20 17/17 | 4.0 16.9 23 3.98 246 1.20 17/17 | 3.6 11.3 13.6 3.78 243 1.21 17/17 |
| `peak-loops:5` | 0.6.0 | 50 inf inf 5.34 128 2.02 24/25 | 94 inf inf 5.76 130 3.47 14/25 | 82 inf inf 5.29 131 2.82 17/25 |
| | now | 3.1 6.1 9.5 4.36 83 1.06 25/25 | 3.0 6.4 9.7 4.34 86 1.06 25/25 | 2.8 5.0 8.1 4.07 83 1.06 25/25 |
| `small-bursts:3` | 0.6.0 | 6.5 13.1 14.1 0.56 67 2.72 15/15 | 6.8 11.8 12.0 0.61 67 2.72 15/15 | 6.4 12.0 12.5 0.55 67 2.72 15/15 |
| | now | 6.9 15.6 16.4 0.62 76 1.05 15/15 | 7.4 16.4 17.4 0.59 77 1.05 15/15 | 6.0 12.8 13.3 0.55 76 1.05 15/15 |
| `peak-flood-member:5` | now | 3.8 11.5 14.8 5.12 110 1.06 25/25 ~53 | 3.5 16.1 23 5.26 142 1.06 25/25 ~138 | 3.5 11.3 15.9 5.17 141 1.06 25/25 ~182 |
| `peak-flood-member:5 --members-flood` | now | 3.7 36 51 5.33 145 1.06 25/25 ~317 | 3.6 20 37 5.34 140 1.06 25/25 ~240 | 3.1 29 49 5.02 142 1.06 25/25 ~151 |

The tails at full load were worse than [earlier](one-sync.md#where-a-commits-time-goes), so four builds then ran in turn, on a host that held back under 0.4 s. A cell has the p99 of three rounds.

| Build | `follow-wrapped:9` | `early:4` |
| --- | --- | --- |
| 755ac2aa | 1.60, 1.28, 3.6 | 0.83, 0.93, 1.12 |
| 0a9028a5, with tickets and the one entrance | 1.57, 1.47, 2.1 | 1.05, 0.91, 1.18 |
| c07f56a8, with shards and more helpers | 1.82, 1.66, 1.47 | 1.25, 2.2, 1.09 |
| After e067956c, with counts by source | 1.53, 1.73, 1.73 | 1.18, 1.53, 1.44 |
| That, with six workers in place of seven | 1.50, 3.4, 2.4 | |

So early ranges have lost about 0.4 ms at p99, most likely with the shards, we thought. [A trace](waiting-for-a-core.md) later pointed at the counts by source. Durable ones differ by less than the runs do.

## Rates, floods and catching up, at 6c29d806

Only this summary of these runs was kept. Times without a unit are p99 in ms, on AVX2.

| Case | Target | 0.6.0 | 6c29d806 |
| --- | --- | --- | --- |
| 0.9 million packets a second on 4 cores | held | 1 run of 3 | 3 of 3 |
| 1.43 million on 8; 1.65 million on 16 | 1.4; 2.0 million | none | **2 of 3; 2 of 3** |
| Sets of 4:4 at 784,000 | 900,000; 25 | lost blocks | **22, 27, 475** |
| A lone node under half the peak flood | the whole flood; 10 | not run | every block; **21–36** |
| Down for 30 s; wiped | 5 s; 10 s | 12 s or more; 17–20 s | **8.4–11.2 s; 13.5–15 s** |
| Its peers meanwhile | 10 | 9–14 when quiet | **15–19** |
| One node feeds 20 observers at full load | every block | | 210 of 210; 11 |
| `testnet --nodes 4 --attack peak-flood` | every block | | 40 of 40; the rate reached was not recorded |

## The figures of 0.7.0

Two series ran, each on a fresh VM of the same kind, with `--flags='--start-in=2 --settle=0.7'`. Cells are as [above](#every-run), and end with the slowest delivery. No run had a violation, and no floor was disturbed.

### In turn with 0.6.0, at 0e58e420

The host held back under 0.2 s of CPU time from each run of 60 s. This build still had the rules for a node that is short of CPU, which 340ec638 took back, so the next series repeats its cases.

| Case | Build | Round 1 | 2 | 3 |
| --- | --- | --- | --- | --- |
| The floor, before | 0.6.0 | 0.34 0.52 0.64 0.84 | 0.35 0.55 0.88 0.82 | 0.37 0.90 11.7 0.80 |
| | 0e58e420 | 0.35 0.55 2.3 0.83 | 0.37 0.56 2.2 0.83 | 0.36 0.58 2.9 0.81 |
| `follow:4` | 0.6.0 | 1.12 2.2 4.2 1.64 63 2.31 10/10 max 5.9 | 1.15 2.6 7.0 1.72 64 2.30 10/10 max 9.0 | 1.22 2.6 6.0 1.74 63 2.30 10/10 max 8.4 |
| | 0e58e420 | 1.15 2.3 3.3 1.83 82 1.13 10/10 max 3.9 | 1.15 2.1 3.8 1.80 82 1.13 10/10 max 5.8 | 1.25 2.3 5.6 1.82 82 1.12 10/10 max 8.2 |
| `follow-wrapped:9` | 0.6.0 | 1.12 1.85 2.2 1.64 67 1.67 22/22 max 2.8 | 1.02 1.63 2.1 1.64 67 1.67 22/22 max 3.2 | 1.05 1.60 1.82 1.65 67 1.67 22/22 max 2.0 |
| | 0e58e420 | 0.73 1.28 1.76 1.80 87 1.16 22/22 max 3.1 | 0.77 1.31 1.60 1.81 86 1.16 22/22 max 1.95 | 0.78 1.38 1.85 1.84 87 1.16 22/22 max 2.5 |
| `early:4` | 0.6.0 | 1.12 2.0 5.2 1.61 63 2.31 10/10 max 6.3 | 1.02 2.1 5.6 1.63 64 2.32 10/10 max 7.7 | 1.02 2.1 5.4 1.63 62 2.31 10/10 max 7.3 |
| | 0e58e420 | 0.38 0.77 1.34 1.89 83 1.05 10/10 max 2.3 | 0.37 0.91 1.79 1.82 83 1.05 10/10 max 3.3 | 0.34 0.73 1.50 1.72 82 1.05 10/10 max 3.9 |
| `follow-slow-disk:3` | 0.6.0 | 41 62 66 1.37 74 2.11 7/7 max 68 | 40 62 68 1.31 74 2.11 7/7 max 70 | 40 62 66 1.32 75 2.11 7/7 max 68 |
| | 0e58e420 | 20 29 40 1.79 92 1.05 7/7 max 43 | 20 29 38 1.81 93 1.05 7/7 max 40 | 20 28 39 1.72 90 1.05 7/7 max 42 |
| `peak:3` | 0.6.0 | 3.0 6.7 8.1 3.70 78 1.92 15/15 max 8.7 | 2.4 6.9 9.5 3.33 79 1.95 15/15 max 10.8 | 3.3 7.7 9.0 4.02 79 1.91 15/15 max 10.0 |
| | 0e58e420 | 1.92 3.1 4.7 3.52 90 1.07 15/15 max 5.8 | 1.92 3.1 4.0 3.76 91 1.07 15/15 max 4.9 | 1.92 3.5 5.2 3.64 90 1.07 15/15 max 6.3 |
| `small-bursts:3` | 0.6.0 | 6.8 14.1 15.1 0.55 68 2.72 15/15 max 15.1 | 6.1 12.5 13.8 0.55 68 2.72 15/15 max 13.8 | 6.9 13.6 14.8 0.58 68 2.72 15/15 max 14.8 |
| | 0e58e420 | 3.9 7.4 8.7 0.65 88 1.05 15/15 max 8.7 | 3.7 7.9 9.0 0.68 88 1.05 15/15 max 9.0 | 3.7 6.9 7.7 0.67 89 1.05 15/15 max 7.7 |
| `churn:9` | 0.6.0 | 1.34 19.5 28 1.58 228 2.42 15/15 max 29 | 1.25 14.1 21 1.53 230 2.41 15/15 max 23 | 1.31 15.4 21 1.60 231 2.42 15/15 max 24 |
| | 0e58e420 | 1.44 96 121 1.78 262 1.22 15/15 max 125 | 1.50 66 82 1.83 246 1.19 15/15 max 86 | 1.41 49 56 1.75 250 1.21 15/15 max 58 |
| `busier-cores:3` | 0.6.0 | 2.9 9.2 12.5 1.43 67 2.12 7/7 max 13.3 | 2.9 12.8 17.9 1.42 71 2.14 7/7 max 20.0 | 3.5 13.3 17.9 1.62 67 2.15 7/7 max 18.9 |
| | 0e58e420 | 2.7 9.2 12.3 1.68 81 1.08 7/7 max 12.8 | 2.9 16.4 23 1.73 83 1.08 7/7 max 23 | 2.3 9.2 13.1 1.57 82 1.08 7/7 max 13.8 |

### Alone, at faee98f1

[Performance](../docs/performance.md) gives this series. Later commits were not timed for it. The host held back 3.0, 2.3 and **41.6 s** from the three rounds of 222 s.

| Case | Round 1 | 2 | 3 |
| --- | --- | --- | --- |
| The floor | 0.35 0.58 3.1 0.78 | 0.36 0.52 0.83 0.81 | 0.39 0.63 1.08 0.83 |
| `follow:4` | 1.28 2.2 4.4 1.97 83 1.12 10/10 max 6.0 | 1.18 2.0 3.8 1.77 82 1.13 10/10 max 5.6 | 1.31 2.4 3.1 2.02 82 1.12 10/10 max 4.0 |
| `follow-wrapped:9` | 0.83 1.41 1.85 1.94 86 1.15 22/22 max 2.5 | 0.81 1.44 3.1 1.90 87 1.15 22/22 max 4.0 | 0.86 1.41 1.76 1.90 88 1.15 22/22 max 2.4 |
| `early:4` | 0.35 0.77 1.47 1.78 83 1.05 10/10 max 4.4 | 0.38 0.75 1.70 1.87 82 1.05 10/10 max 3.1 | 0.38 0.91 1.47 1.86 82 1.05 10/10 max 2.6 |
| `follow-slow-disk:3` | 20 30 40 1.86 92 1.05 7/7 max 41 | 20 29 41 1.86 92 1.05 7/7 max 44 | 20 30 41 1.94 92 1.05 7/7 max 43 |
| `peak:3` | 2.1 4.0 5.6 3.99 90 1.07 15/15 max 6.8 | 2.1 3.7 4.9 3.96 91 1.06 15/15 max 5.5 | 2.6 7.8 12.8 4.14 98 1.06 15/15 max 13.6 |
| `small-bursts:3` | 4.5 8.4 9.2 0.71 88 1.05 15/15 max 9.2 | 4.5 8.4 9.0 0.69 88 1.05 15/15 max 9.0 | 4.4 7.9 9.7 0.73 88 1.05 15/15 max 10.0 |
| `churn:9` | 1.34 86 109 1.80 246 1.20 15/15 max 113 | 1.66 100 106 1.95 250 1.19 15/15 max 111 | 1.63 125 147 1.96 254 1.21 15/15 max 152 |
| `busier-cores:3` | 3.2 11.8 15.4 1.68 83 1.08 7/7 max 16.9 | 3.1 10.8 13.1 1.71 84 1.08 7/7 max 13.6 | 3.8 16.1 24 1.86 88 1.08 7/7 max 26 |
| `early-peak:3` | 0.94 1.79 3.1 4.00 91 1.04 15/15 max 3.8 | 0.88 1.85 6.0 3.72 91 1.04 15/15 max 7.6 | 1.22 4.7 7.8 4.13 91 1.04 15/15 max 9.2 |
| `early-slow-disk:3` | 0.43 0.93 1.63 2.06 98 1.05 7/7 max 2.9 | 0.47 1.02 2.0 2.04 97 1.05 7/7 max 3.0 | 0.46 1.02 2.6 2.07 99 1.05 7/7 max 4.9 |
| `early-dedicated:3` | 0.20 1.02 1.60 2.65 78 1.05 7/7 max 1.95 | 0.21 0.94 1.60 2.59 77 1.05 7/7 max 2.2 | 0.43 1.57 4.2 2.63 77 1.05 7/7 max 5.4 |
| `early-hung-sync:7` | 0.38 1.70 8.4 1.88 178 1.04 17/17 max 13.6 | 0.41 1.92 6.4 1.93 177 1.04 17/17 max 10.2 | 0.41 1.34 4.2 2.00 178 1.04 17/17 max 9.2 |
| `peak-member:3` | 2.2 6.3 10.2 4.80 102 1.06 15/15 leave 7.3 duty 1.00 max 11.3 | 2.2 6.0 8.4 4.77 103 1.06 15/15 leave 8.4 duty 1.00 max 9.2 | 2.3 6.0 7.9 4.92 103 1.06 15/15 leave 8.4 duty 1.00 max 9.2 |
| `peak-uneven:3` | 2.2 4.1 5.6 3.86 91 1.07 15/15 max 6.7 | 2.4 5.0 7.3 4.04 91 1.06 15/15 max 8.7 | 2.6 6.3 10.8 4.11 92 1.06 15/15 max 12.3 |
| `peak-short-slots:3` | 1.85 3.3 4.4 3.63 105 1.07 30/30 max 5.9 | 2.0 3.6 6.9 3.82 108 1.06 30/30 max 7.8 | 2.0 4.5 15.9 3.96 107 1.06 30/30 max 17.4 |
| `peak-bursts:3` | 3.2 5.4 6.4 3.80 91 1.05 15/15 max 7.3 | 3.5 10.0 11.5 3.85 93 1.05 15/15 max 11.8 | 4.5 13.3 15.1 3.99 101 1.04 15/15 max 15.9 |
| `peak-loops:4` | 2.1 3.7 5.5 4.25 90 1.06 20/20 max 6.4 | 2.0 3.3 5.6 4.20 92 1.07 20/20 max 6.8 | 2.2 5.6 10.8 4.34 91 1.06 20/20 max 12.5 |
| `peak-liars:4` | 2.7 8.7 10.2 4.05 206 1.19 14/14 max 11.0 | 2.6 9.7 14.8 3.98 208 1.19 14/14 max 15.9 | 2.9 9.7 12.0 4.18 207 1.19 14/14 max 13.1 |
| `peak-flood-member:3` | 2.5 18.9 29 5.34 142 1.06 15/15 leave 10.0 duty 1.00 ~127 max 32 | 2.3 6.8 13.6 5.26 141 1.06 15/15 leave 9.0 duty 1.00 ~126 max 14.8 | 8.4 37 43 5.92 160 1.06 15/15 leave 16.9 duty 1.00 ~221 max 43 |
| `peak-flood-member:3 --members-flood` | 2.4 27 32 5.19 144 1.06 15/15 leave 22 duty 1.00 ~305 max 34 | 2.3 19.5 30 5.16 114 1.07 15/15 leave 18.9 duty 1.00 ~62 max 31 | 6.5 27 43 5.73 147 1.05 15/15 leave 22 duty 1.00 ~110 max 51 |
| `large-member:3` | 1.18 3.3 6.0 7.93 101 1.14 7/7 leave 4.5 duty 1.00 max 7.9 | 0.99 2.8 6.9 7.47 101 1.16 7/7 leave 4.2 duty 1.00 max 8.7 | 1.12 3.1 5.0 8.02 101 1.15 7/7 leave 4.4 duty 1.00 max 5.8 |
| `groups:3 --siblings 16` | 2.7 19.5 23 3.56 84 1.10 7/7 max 24 | 1.92 7.6 10.5 3.30 84 1.11 7/7 max 11.3 | 1.82 5.6 8.7 3.26 85 1.11 7/7 max 10.2 |
| `unfinished-sets:6` | 1.38 3.3 7.3 1.89 114 1.12 14/14 max 11.5 | 1.28 2.9 6.3 1.76 116 1.12 14/14 max 10.5 | 1.34 3.3 20 1.92 116 1.12 14/14 max 24 |
| `shuffled-sets:4` | 1.76 6.8 11.0 2.08 131 1.50 7/7 max 12.8 | 1.76 9.7 17.9 2.02 127 1.50 7/7 max 19.5 | 1.79 13.6 17.4 2.07 133 1.50 7/7 max 19.5 |
| `follow-behind:33` | inf inf inf 1.85 99 1.29 73/82 max inf | inf inf inf 1.87 99 1.36 69/82 max inf | inf inf inf 1.86 100 1.34 70/82 max inf |
| `4-cores:3 --speed 3` | 2.9 47 52 3.60 93 1.05 22/22 max 54 | 2.4 36 43 3.53 91 1.05 22/22 max 45 | 2.9 26 36 3.54 101 1.05 22/22 max 38 |
| `8-cores:3 --speed 4.75` | 3.6 inf inf 6.84 154 1.16 31/35 max inf | 3.5 15.1 18.9 7.22 121 1.04 35/35 ~52 max 20.0 | 4.0 61 90 7.09 180 1.04 35/35 max 92 |
| `light:3` | 0.91 1.47 1.47 0.09 85 1.53 7/7 max 1.47 | 1.22 1.76 1.76 0.11 85 1.52 7/7 max 1.76 | 1.25 2.0 2.0 0.10 85 1.53 7/7 max 2.0 |
| `early-consumers:3` | 0.67 2.8 7.6 3.49 87 1.05 7/7 max 14.1 | 0.73 2.6 5.4 3.83 87 1.05 7/7 max 11.3 | 0.69 2.5 5.0 3.54 88 1.05 7/7 max 11.3 |

The senders reached 2.42 million packets a second in the floods, 900,000 in `4-cores` and 1.43 million in `8-cores`. With `--members-flood` there were 833 suspensions, and no ticketed packet was lost.

- **`churn` misses the promised 50 ms, and is far worse than on 0.6.0:** 86–125, and 49–96 before 340ec638, against 14–20. The cause was not traced.
- **Full load costs more than on 0.6.0:** in turn, `follow` took 1.80–1.83 cores against 1.64–1.74, and 82 MiB against 63–64. On a new log its p99 is about the same.
- **`follow-behind` failed in all three rounds, and has no figure.** Its consumer had 3.7 s to read 3 GB, where the runs at 87390f62 gave it 5 s. We think that the run ended too soon, but this series does not show it.

## Figures that left the performance page

### Of 0.6.0

These figures are of 0.6.0, timed in turn with 0.5.0 on one idle 32-core AMD EPYC VM.

| Case | Delivery p50 | p99 | Cores | p99 of 0.5.0 |
| --- | --- | --- | --- | --- |
| `lone:20` | 1.2–1.4 | 2.2–2.8 | 1.7–1.9 | 1.6–1.8 |
| `member:20` | 1.1–1.4 | 3.1–3.8 | 1.9–2.1 | 2.6–2.9 |
| `churn:11` | 1.5–1.8 | 16–56 | 1.6–1.9 | 12–14 |
| `groups:5` | 2.0–3.2 | 9–21 | 2.5–3.0 | 10–17 |

One run of `churn:11` missed the promised 50 ms.

With 40 MB every 200 ms, which is 600,000 packets a second, the present code had a p99 of 3.5–6.3 ms on 2.7–3.2 cores. That is [nine runs](cost-of-slot-length-and-small-sets.md) of `lone:5 --slot-ms 200 --noise 2`.

### Of 0.5.0, at full load

The node has eight cores, or three with `dedicated-cores`, and the consumer has one of its own.

| Case | Program | Delivery p50 | p99 | p99.9 | Cores |
| --- | --- | --- | --- | --- | --- |
| `lone:20` | the floor | 0.35–0.38 | 0.63–1.09 | 2.6–8.1 | 0.81–0.84 |
| | **a node with default settings** | 0.75–0.78 | 1.5–1.8 | 4.2–5.9 | 1.69–1.72 |
| | 0.4.0 | 1.0–1.1 | 2.1–2.3 | 4.4–6.3 | 1.79–1.90 |
| `dedicated:20` | the spinning floor | 0.28–0.35 | 0.63–0.76 | 2.6–6.8 | 1.41–1.53 |
| | **a node with `dedicated-cores`** | 0.67–0.69 | 1.4–1.7 | 4.4–6.1 | 1.79–1.88 |
| `member:20` | **one member of 2,500, with the mean stake** | 0.85–0.93 | 2.8–2.9 | 4.9–5.2 | 1.75–1.85 |
| | 0.4.0 | 1.1–1.2 | 3.6–3.8 | 5.6–6.3 | 1.75–1.90 |
| `large-member:4` | **a member with 32 times the mean stake** | 1.9–2.2 | 5.2–6.0 | 6.9–9.2 | 6.1–6.3 |
| | 0.4.0 | 1.9–2.0 | 5.5–6.7 | 7.4–9.2 | 6.5 |

Both members did all of their relay duty. At p99, a fragment left the first within 4.7–5.5 ms and the second within 6.5–6.9.

With 20 live consumers (`consumers:8`), the p99 over all of them was 2.9–3.2 ms, on 3.1–3.2 cores.

### Of 0.5.0, in other cases

[The figures of 0.5.0](figures-of-0.5.0.md) has the runs, but lacks these.

- Peak MiB: `parity-overlaps` 73–79, `wide-sets` 102–106, `overlaps` 64–65, `shuffled-sets` 88–98, `closing-sets` 139–146, `multiplied-sets` 71, and at most 77 in `groups`.
- In `backlog:8`, the second consumer read 0.96–1.33 GB/s.
- Three later runs of `late-set:5`, on another machine, had a p99 of 29–41 ms on 1.6–1.7 cores.
- Four nodes on one disk delayed each other while one caught up. The advice for such nodes was a `serve-rate` of 100MiB, and they have not been timed on 0.7.0.

An empty node fetched 3 GB on six virtual machines with eight AVX-512 cores each, with `serve-rate` at 2GiB and no live traffic. Rates are in MB/s of blocks, from the start of the process until it was ready ([method](catching-up-on-logged-sets.md)).
The machines' tunnels use their cores, and at an MTU of 1,500 they are the limit. There the node fetched 1 GB. `bench/far.py` runs such cases on one machine.

| Case | MTU | Bare TCP | 0.4.0 | 0.5.0 |
| --- | --- | --- | --- | --- |
| From three near peers | 60,000 | 775 | 427 | 664, 702 and 749 |
| | 1,500 | 138 | 81 | 173 |
| From five peers at 200 ms with 2% loss | 60,000 | 520 once started | 20 in its first 15 s | 233 and 236, and 390 from the fifth second on |
| | 1,500 | 125 once started | 16 in its first 12 s | 72, and 140 from the sixth second on |
| Core-seconds a GB from near peers: fetcher; server | 60,000 | | 4.1; 5.0 | 2.1 to 2.4; 1.9 |

In the three middle rows, the fetcher of 0.4.0 had peers of 0.5.0. From peers of 0.4.0, 0.5.0 got 449 MB/s in the first row.

The manual's row for `churn` is of a later build. [Bug 993](bugs/993-dropped-sets-raise-a-liars-share.md) has its runs.
