# Restarting on a full log

**Problem.** A node killed with a full 16 GiB log must deliver again within 1 s. On a log of real full-load
traffic, the time from exec to "listening" alone was 0.87–1.15 s. `strace` showed 623 reads, one after another:
two for each of the window's 230 or so segments, and the newest and spare files whole. The thread also used 0.46–0.50 s of CPU.

All figures are from a shared 32-core VM that was never quiet.

| Step | Measured | Result |
| --- | --- | --- |
| before | exec to listening, 4 runs, load about 60 | 0.87–1.15 s |
| indexes read on eight threads | the same, interleaved | 0.43–0.62 s |
| the same, with every read cut to 256 KiB | exec to listening under full load, load about 85 | 2.0–3.3 s in 7 runs; an eighth was not up after 3 s |
| opening reads 4 MiB at a time again (kept) | exec to a resumed consumer's first event, under full load, 9 runs, load 40–48 | 0.38–1.09 s, median 0.59 |
| | exec to its first new range | 0.49–1.53 s, median 0.76; seven under 1 s |

The third row was a mistake. Short reads protect commits, and at opening there are none: it only made 256 waits of 64. The
machine was also twice as busy then, so the rows don't show how much of the gain is the fix.

**The target is met in most runs on a busy machine, and not in all.** Up to 0.4 s of the last row is no work at
all: a standalone node can't finish the slot that it missed part of, so it waits for the next to start. The largest cost
left is 0.32–0.41 s of CPU in rebuilding the window's slots, a fifth of it in `Slot::file`. Next would be not to rebuild
the sets of complete slots until a packet asks for them.

`crates/keelway/benches/reads.py restart` fills a log and times eight kills. The last two rows came from a throwaway
driver that took the same steps on a log that the script had filled. The script's own first runs timed the wrong thing: its consumer began with `--live`, which first
delivers every slot that loss has left open, and a starved node had left dozens. It now starts from a slot.

## `keelway log verify`

It read each segment twice, for its heads and then for its blobs. It now holds a segment in memory, on eight
threads where there were sixteen. On 15.3 GiB with 526,110 sets that took 64 s before (one run, load about 160) and 33 s after (load about 60), and 32–35 s in three runs
on another full log. It uses 67 core-seconds, much of it on signatures, so the disk and the busy machine set the pace.
