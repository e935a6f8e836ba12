# Version 0.4.0 against 0.3.0 and its targets

[Performance](../docs/performance.md) has the method. Both sides ran under the new testnet, alternately, three times each; 0.3.0 is 8374647. Times are in milliseconds, and misses are in bold.
The three series ran on three Zen 3 VMs, while fixes were still landing.

| Series | Commit | Core-seconds that the host held back in each run |
| --- | --- | --- |
| A | df6a15c | under 1 |
| B | a8a0077 | 0.3.0: 6, 0.3 and 30. Now: 2, 568 and 202 |
| C | 37ec74b | under 1 |

## Full load (A)

Ratios are of the medians.

| Case | p99: 0.3.0 | Now | Ratio; target | Cores: 0.3.0 | Now | Ratio; target | p99.9: 0.3.0 | Now |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `full:20` | 3.5–5.1 | 4.0–4.4 | **0.91**; 0.5 | 1.87–1.98 | 1.84–1.94 | **1.02**; 0.7 | 7.0–11.8 | **10.5–13.1** |
| The same, on eight cores of its own | 2.7–5.4 | 3.6–3.7 | **0.78**; 0.5 | 1.76–2.18 | 1.82–1.93 | **0.93**; 0.7 | 8.7–12.3 | 7.6–15.4 |
| `member:20` | 4.2–6.5 | 4.0–5.2 | **1.04**; 0.5 | 1.94–2.24 | 1.90–2.05 | **1.04**; 0.7 | 7.8–22 | 6.1–12.5 |
| `bogus-at-tip:20` | 4.1–5.6 | 3.7–4.4 | 0.93; 1 | 1.75–2.04 | 1.82–1.93 | **1.06**; 1 | 9.2–12.8 | **13.6–16.9** |

Every new median of p99 and cores lies inside the old range, so these runs show no gain. A lone node's time until durable did fall, from 2.1–2.9 to 1.5–1.7 at p99.
Cores of its own took only a tenth off its p99, so sharing the node's cores with the signers is not most of the tail. The consumer still shared cores with them.
The worst delay came in second 17 in 11 of the 12 new runs, and in 4 of the old. The 2 GiB log fills at about that time, so trimming is the first place to look for the worse p99.9. It was not traced.

The only machine with AVX-512 (Zen 4; 824855f) had a load average of 53 to 115, so its figures say little about speed. The new node took more CPU there in most pairs.

| Case | p99: 0.3.0 | Now | Cores: 0.3.0 | Now |
| --- | --- | --- | --- | --- |
| `full:20` | 13.8–22 | 12.3–28 | 1.47–1.69 | 1.85–1.95 |
| The same, pinned | 18.9–82 | 14.8–26 | 1.41–1.58 | 1.75–1.99 |
| `member:20` | 14.8–78 | 13.1, 22, and **3 blocks lost** | 1.65–1.68 | 1.93–2.08 |
| `bogus-at-tip:20` | 10.2, 21, and 1 block lost | **17.9–160** | 1.43–1.72 | 1.68–1.80 |

The slow disk's ratio of delivery to sync is 1.25–1.34 against a target of 1.5, and **1.67–1.76** if the disk takes writes in turn; see [commits-in-flight.md](commits-in-flight.md).

## Busy cores and floods

The target is every block, at a p99 of 50. Version 0.3.0 ran once, in series A.

| Case | 0.3.0 | Now |
| --- | --- | --- |
| `busy-cores:6`; `busier-cores:6` | every block, p99 39; 90 | A: every block, p99 11.0–12.8; 10.5–20 |
| `pauses:8` | 19,670 packets turned away. Only 12 blocks were judged, and they completed | A: none turned away, 20 blocks of 20 |
| Groups of 1 and 4, spread and at the tip | every block, p99 10.8–32 | C: every block, p99 9.7–14.8 |
| Groups of 16 and 64, spread and at the tip | 2 to 11 blocks of 12 | C: every block, p99 5.8–13.6 |

The other series were worse. A came before e4a2179, which spends fewer checks on small groups. Of its 24 floods, 22 had a p99 of 12–45, one had **131**, and one completed **10 blocks of 12**.
B ran only single forgeries: p99 20 and **55**, then 24 and 32, and then **1 and 3 blocks of 12**. The host probably took the node's cores then, but its waits were counted only for the whole run.

## Nothing else may get worse (B)

The host's waits fell mostly on the new version, whose runs were longer.

| Case | 0.3.0 | Now |
| --- | --- | --- |
| `large-member:5`: p99; cores | 5.0–9.7; 6.4–7.2 | 4.0–6.4; 6.8–7.2 |
| `backlog:10`, GB/s | 0.77–1.07 | 0.67–1.05 |
| `light:6`: cores; threads | 0.11–0.135; 18 | **0.14–0.16**; 18 |
| `bench core`, µs a packet: honest; forged; full | 1.10–1.35; 12.1–14.4; 2.8–3.5 | 1.00–1.25; 7.3–7.8; 1.9–2.1 |
| `parity-overlaps:7`: p99; MiB | 6.9–36; 80–96 | 4.6–15.6; 86–103 |
| `unfinished-sets:10` | 3.8–6.7; 150–182 | 4.0–5.5; 142–146 |
| `wide-sets:7` | 12.0–19.5; 140–148 | 9.5–24; 106–118 |
| `overlaps:7` | 2.8–46; 62–78 | 2.7–3.6; 62–65 |
| `late-blocks:7` | a block lost in each run; 202–210 | 7.6–31; 163–174 |
| `shuffled-sets:6` | 369–606; 117–127 | 14.3, 16.9 and 213; 110–135 |
| `closing-sets:6` | 193–287; 148–153 | 13.1–45; 140–149 |
| `multiplied-sets:6` | 7.3–9.5; 77–79 | 4.5–6.7; 71–77 |

## Catching up

The default `serve-rate` was 256MiB in all the new runs, and went back to 100MiB because of them.

| `catch-up:55` | Caught up; target 15 s | Live p99; target 400 | Peers' p99; target 50 |
| --- | --- | --- | --- |
| 0.3.0, once (B) | 23.0 s | 5,767 | 11 |
| B, first run | **25.3 s** | 18 | **197** |
| B, second run | **not in time; 504 blocks of 536** | 100 | **blocks missing** |
| B, third run | **31.2 s** | 33 | **193** |
| C, once | **19.2 s** | **4,456** | 8.7 |

No run had both short live delays and undisturbed peers. The cause was not traced.
`bench/far.py` (B, first run) gave a far node **68–76 MB/s** and a near one 226–338, where the target was half of the near rate.
