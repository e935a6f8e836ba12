# The upgrade from 0.7.0 to 0.8.0

**The problem.** The testnet and the audit can both upgrade a cluster, but CI ran neither. No test resumed a cursor of 0.4.0 or of 6c29d806.

**The choice.** CI runs `mixed_cluster.py subject=upgrade`, which only waits for conditions. It passed 20 of 20 runs on a machine whose load was near 100.
The testnet sends more, but its verdict depends on its senders keeping up, as the runs below show.

## Under load

Each run is `keelway testnet --nodes 4 --faults kill`, on 16 of 32 cores while other work kept the machine busy. Every run at full load was void, since its senders fell behind. No run gave a wrong byte.

| Load | Builds | Blocks complete | Senders late by | Worst catch-up | Busy cores |
| --- | --- | --- | --- | --- | --- |
| 10 MB blocks | all four upgraded | 336 of 336 | 10 ms | 0.8 s | 24 |
| Full, with logs of 2 GiB, which is too small | three upgraded | 312 of 396 | 19 s | never | 30 |
| Full | three upgraded | 344 of 344 | 16 s | 37 s | 31 |
| Full | three upgraded | 316 of 320 | 18 s | never | 31 |
| Full | three upgraded | 144 of 268 | 29 s | never | 32 |
| Full | only 0.8.0 | 356 of 356 | 1.3 s | 5.8 s | 25 |
| Full | only 0.7.0 | 148 when the run was stopped | not known | not known | not known |

In the fifth run, only 4 blocks had come after 5 s, before any node was upgraded. The run with only 0.7.0 followed it, and began in the same way. So a lack of CPU is the likely cause.
But the one good run at full load also had the least busy machine, so these runs don't rule out a fault of mixed clusters. So it was run once more, on the release's code and 32 idle cores. All four nodes were upgraded, all 448 blocks were complete and exact, delivery took 8.1 ms at p99, and the worst catch-up 1.9 s:

```sh
keelway testnet --nodes 4 --load full --seconds 45 --faults kill --fault-seconds 2 --fault-gap 6 --upgrade-from ./keelway-0.7.0
```

## What else was tried

- 0.7.0 refuses the new log with exit code 2, and names both formats. After `log reset` it runs, and resumes cursors of 0.8.0.
- Its three Rust examples compile unchanged and run. So do its Python examples with their checks, and its quick start. All of its commands and flags still exist.
- The programs from `cargo install --git`, pip, npm and the Debian package ran outside the checkout. The package ran as its own user, with and without the capabilities for the filter. It did not run under systemd.
- Of 84 variants of a config, a peer list, a key, a schedule and a token, 54 were read correctly and 27 were refused with the cause. Three changed the name of the data folder, so the trial's script looked in the wrong place.

**A wrong guess.** We expected a subscriber not to get the `late` of the forged block that 0.4.0 logged. The stream repeats the log as it was, and it is the fetch that refuses the block.
