# What the slot length, the fixes and smaller sets cost

An earlier run of [the smaller sets](small-incomplete-sets.md) suggested that `churn` and `small-sets` had slowed, but its sender had fallen behind.
So 0.6.0 and 6b9e2cf5 were timed again in turn, with one case at a time on an idle 32-core EPYC VM. Each cell is the range of nine runs of `bench/compare.py`. Every block came in all of them.

| Case | p99 in ms, 0.6.0 | Now | Cores, 0.6.0 | Now |
| --- | --- | --- | --- | --- |
| `lone:6` | 2.0–2.7 | 2.0–2.5 | 1.58–1.78 | 1.62–1.75 |
| `churn:11` | 12.8–20.0 | 11.8–17.9 | 1.47–1.71 | 1.44–1.71 |
| `small-sets:4` | 11.5–13.8 | 12.3–13.8 | 1.81–2.12 | 1.80–2.05 |
| 40 MB every 200 ms, 600,000 packets a second | 3.8–6.3 | 3.5–6.3 | 2.66–3.04 | 2.66–3.17 |

The last row is `lone:5 --speed 2` on 0.6.0, and `lone:5 --slot-ms 200 --noise 2` now. Nothing moved by more than the runs differ.

One cost did show elsewhere. A replay keeps every slot, and the owner went through all of them whenever its counts faded. With one more count, 48,000 slots took 7.3 s of CPU against 6.8. It now visits only the slots that have something to fade.
