# Measuring delivery by stage

## The problem

Delivery's p99 was several times the floor, and the project had no way to say which stage took the time. The testnet's own consumer was also suspect: it shared cores with the
signers and senders, and checked each batch's bytes before it read the next, so its own work counted against the node.

## What was chosen

- **Stamps behind a cargo feature, into a mapped file.** The events' own times (`ready_unix_us`, `unix_us`) give only three stages. A run-time switch alone would put a file writer in every release.
  The file is mapped because the testnet ends nodes with SIGKILL. Stamps name a set or a commit and no thread, so they outlast a change of threads.
  A set is matched to the first commit that is submitted after it was sequenced. That is exact while one thread does both.
- **The slowest 1% are chosen by total time**, so a column adds up and shows where the tail is. Each stage's own p99 would not.
- **The consumer receives in a task of its own**, on a core of its own if asked, and another task checks. Sending threads ask for short slices. These changes were not timed one by one.
  Together, 0.4.0's p99 reads 1.9 to 2.6 ms, where earlier runs on eight cores of its own read 3.6 to 3.7. So compare builds only under one testnet.
- **The floor** keeps three cases: sleeping, spinning, and spinning with a ring. Its variants with naps and AIO had only served as trials.
- **`--speed` shortens the slots.** `--scale` can't send the same mix faster: a slot holds 63 MB, so past 1.6 times full load it only adds duplicates.

## Baseline

| Stage, µs: mean / slowest 1% | Floor | 0.4.0 | 1bca7ce |
| --- | --- | --- | --- |
| read | 18–27 / 21–129 | 336–351 / 474–1,131 | 331–335 / 510–521 |
| recovered | 31 / 31–35 | 138–158 / 261–419 | 140–149 / 252–278 |
| submitted | 41–102 / 252–2,491 | 168–179 / 604–1,525 | 144–148 / 567–1,212 |
| durable | 221–288 / 403–2,900 | 280–295 / 576–926 | 269–278 / 628–682 |
| handed to API | 0–3 / 3–152 | 57–62 / 320–399 | 51–53 / 111–144 |
| held | 63–70 / 75–88 | 112–117 / 264–583 | 104–114 / 243–650 |
| p50, each run | 356, 425, 419 | 1,012, 1,106, 1,074 | 1,001, 1,029, 1,015 |
| p99 | 623, 1,113, 811 | 2,597, 2,403, 1,873 | 1,862, 1,962, 1,957 |
| p99.9 | 1,642, 12,415, 1,194 | 9,924, 5,920, 3,628 | 4,564, 4,115, 5,069 |
| cores | 0.82, 0.86, 0.88 | 1.75, 1.89, 1.82 | 1.78, 1.82, 1.83 |

That is `bench/stages.py lone:10`, three times, on an idle 32-core EPYC with AVX2 only. Every block came, and no floor was disturbed. 0.4.0 had the same stamps added.
Cores by thread, alike in both builds: worker-0 0.86–0.89, worker-1 0.42–0.50, ledger 0.29–0.30, api 0.15–0.17, pool 0.02. A commit holds 1.3 sets.

| One run each, same machine: p50, p99, p99.9 in ms, cores | 0.4.0 | 1bca7ce |
| --- | --- | --- |
| `small-sets:4` | 51, 4,194, 4,325, 2.48 | 4.0, 17.9, 22, 2.22 |
| `consumers:4` | 467, 1,507, 1,573, 3.46 | 13.6, 98, 109, 2.79 |
| `churn:5`, too short for drops | 1.09, 11.8, 19.5, 1.46 | 1.15, 35, 39, 1.61 |
| `groups:4 --siblings 2` | 4.1, 13.3, 17.4, 3.79 | 2.8, 17.4, 22, 3.80 |
| `faster:4 --speed 2` | | 1.6, 5.9, 8.4, 3.18 |
| `faster:4 --speed 5` | | 3 blocks of 50 |

## Open: the senders are bursty at five times full load

At `--speed 5` they reached 1.36 and 1.44 million packets a second, at worst 633 and 305 ms late. On the guess that the signers wait for glibc to grow their heaps, heaps now grow 64 MiB at a time.
That gave 1.44 and 1.50 million, 568 and 190 ms late, and 1.73 million at `--speed 6`. The gain is within the noise, so the guess is not proven. In each of these runs the VM's host held its cores back for seconds,
perhaps for the first touch of the signers' 2 GB. At `--speed 2` the senders were 6 ms late. Next to try: signing further ahead, and a longer run whose first seconds are left out.
