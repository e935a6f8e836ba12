# Replay: block files, time and speed

All timings are from a shared 32-core machine with a load average of 27 to 600, on the avx512 path. Trust
the ratios and the user times more than the wall times.

## Block files after a kill

A block is logged before its file is written, and a logged event is never emitted again. So a kill between
the two would lose the file for good. Three ways out:

1. Always read the log from its oldest slot. Replaying 100 rotated files would then reread up to 16 GiB each time.
2. Keep a cursor beside the block files: a second piece of state that can disagree with the log.
3. Log the clean stop only after every file is in place, and reread the log only after an unclean one.

The third needs no new state. Its test makes the rename fail and checks that the next run writes the file.

## Time

Timers run on the capture's stamps, so a result does not depend on the machine. `bench core` uses the same
driver, so it does the same work as `replay`; a test holds their outcomes equal. The first build of both
passed all 46 conformance cases on 25 seeds.

## Usual and ten times usual size

| Command | Usual | Ten times |
| --- | --- | --- |
| `replay --json`, full load | 189,342 packets: 0.60–0.77 s, 90 MiB | 1,893,420 packets: 5.7–7.0 s, 97 MiB |
| `bench core` on the same files | 0.32 s | 2.5 s |
| `tail --json` of a backlog | 63 MB: 0.20–0.23 s | 630 MB: 1.8–2.0 s |
| `tail` for people | 0.09–0.10 s | 0.85–0.91 s |
| `proof verify`, 32 fragments | 432,000-slot schedule: 0.10–0.21 s | 4,320,000 slots: 1.4–2.5 s, 42 MiB |
| `replay`, tiny blocks, half never finished; user time before the fix | 1,000 slots: 0.09 s | 10,000 slots: 3.5 s |
| the same after it | 0.08 s | 0.81 s |

The worst was the one that full-load traffic doesn't show. At 30,000 slots it took 34 s of user time, and
the profile was base64 and `OpenSlot::serialize`. Every event got a cursor, a cursor lists every open slot,
and in a replay no slot expires. Replay threw the cursors away. With `Subscription::without_cursors` the same
run takes 2.9 s of user time.

`proof verify` is all schedule: with a schedule of a few slots it takes 4.5 ms. `tail --json` hashes every
byte twice, for the range and for the block.

## A wrong guess

Tiny blocks took 2 ms each, half of it system time, and I blamed the sync of each block file and planned to
batch them. `strace -c -w` gave 0.88 s to 1,001 syncs and 1.10 s to `openat`, and the top kernel symbol was
ext4's `recently_deleted`: my own `rm -r` between runs. A sync of 0.9 ms a block is 400 times faster than
slots come, so the syncs stay.

## Not done

At full load replay takes about twice as long as the core alone. With both folders in memory a 284,013-packet
run took 0.55–0.85 s against 0.96–1.22 s on disk, so much of the gap is waiting for the disk, since the
thread that reassembles also commits. A ledger thread as in the node would hide it, at the price of results
that depend on timing.
