# The leader's path

## The problem

A leader of four members needed about 300 ms to submit 40 MB, which peak load brings every 200 ms (bug 8103). So no cluster could be run at peak load. `Produce` took longer still.

The block is 1,298 sets and 101 MB of fragments. Among four members the leader sends about 165 MB, since it is the relay for a quarter.

| Stage | The least for a block | How that was counted |
| --- | --- | --- |
| Reading the API's socket | 15 ms on one thread | two copies of 101 MB |
| Checking | 50 ms of CPU, on any threads | about 40 µs a set |
| The link | 52 ms at 25 Gbit/s, less a burst of 25 | 165 MB. At 10 Gbit/s it is 130 ms, so 100 ms can't be had there |

A profile of the leader's node, on eight cores of a busy machine, with blocks submitted as fast as they were taken:

| ms of CPU for a block | Before | After | Before, it went on |
| --- | --- | --- | --- |
| The API's first thread | 236 | 64 to 72, and about 50 on each of two others | waking the host, the relay and the ledger 27%; the allocator 20%; copies 20% |
| The relay's first thread | 300 | 76 to 104, and about 50 on each of two helpers | switching threads 25%, which we put down to the allocator's lock; SipHash 8%; the kernel's sends about 30% |
| The pool | 140 | 120 | checks. It now files the sets too |
| Workers | 172 | 80 to 100 | freeing echoed fragments 21%, and comparing them 17% |

A fragment is over glibc's limit for a thread's own cache. So each was allocated under an arena's lock on one thread, and freed under the same lock on another.

## What was changed

1. **The relay sends from the host's request.** A fragment is a slice of it, and the kernel gathers it with its permit and its ticket. Before, each was copied three times. Other leaders' fragments lose two of those copies too.
2. **Helpers send while the first thread routes.** It leaves up to two short rounds to them, and sends whatever they have not taken, so a helper without a core holds up nothing.
3. **The relay and the ledger are woken once for up to 12 sets,** and the host is woken when the relay's queue has room. It had polled every millisecond.
4. **A call is checked and filed on one thread of the pool.** Its future is simply polled there first, and goes back to its task only if it has to wait.
5. **A process's connections go to different threads of the API.**
6. **`Produce` makes roots while the pool works on signed sets.** Each root covers the one before, so that stage stays on one thread.

A slice keeps its whole request in memory. The relay keeps fragments until their echoes come, which over real distances is 50 to 150 MB of requests at peak load. So a fragment that is still kept after 10 ms is copied out, as is held parity.
On one machine that is almost none. Far from its relays, a leader still makes that one copy.

## Figures

Four members with logs in memory and 25 Gbit/s each. The host is written in C, and keeps three calls open on three connections.

### Submitting 40 MB

These are from a busy machine, one run each: the least, middle and slowest of six to nine blocks, in ms from the first call to the last Ok. The first two rows had three members, and the first had 100 Gbit/s.

| Build | ms |
| --- | --- |
| Before | 280; 329; 374 |
| Changes 1 to 3 | 164; 186; 202 |
| And 4 | 154; 165; 176. Then 128; 147; 153, and 157; 164; 169 |
| And 5 | 119; 138; 147. Then 132; 140; 160 |

The first and the last build then ran in turn there, three times, with four members. Their middle blocks took 308, 289 and 274 ms before, and 138, 126 and 120 after. The slowest were 330 and 145.
**The target of 100 ms is missed.** No quiet machine has timed this.

### `Produce` of 40 MB

`bench/produce.py` times it until the block is durable. These are from a quiet 32-core EPYC with AVX2, in turn: the middle and slowest of seven blocks, in ms. The target is 200.

| Build | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Before | 439; 514 | 382; 408 | 382; 391 |
| Changes 1 to 4 and 6 | 200; 221 | 150; 162 | 192; 203 |

On the busy machine, with a log that took fresh pages, the middle block took 473 ms before, 363 with changes 1 to 3 and 6, and 315 with change 4 too.

### From the submit to the others' consumers, at peak load

On the same quiet machine, with six cores for each member and 2 s in each run. A cell has p50; p99 in ms. The target is a p99 of 10.

| Build | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Before, which skipped a third of its slots | 16; 32 | 17; 37 | 15; 32 |
| Changes 1 to 4 | 7.6; 16 | 8.4; 15 | 9.2; 15 |
| And 5, with the wide window below | 14; **1,711** | 3.0; 7.4 | 3.8; 13 |

In the bad run the leader fell 406 ms behind, and some blocks came 2.3 s late. That was not traced. A leader that has been held up now sends as fast as its `upload` allows, so the others' cores may have been overrun, and left those blocks to repair. But two pauses of a leader for 400 ms on the busy machine did not show it: the p99 afterwards was 27 and 18 ms.

On the busy machine, with four cores each and all changes, one run gave 11; 25 in the calm, 11; 28 while a member was dead, and 12; 22 while one was frozen. The target for those is 20. A later calm run gave 4.0; 17.

## Tried and dropped

Both are in the commit "Trial: a wide window, several API threads and a split check for submissions, each behind a switch".

| Trial | Submitting, on the busy machine | Why it went |
| --- | --- | --- |
| An HTTP/2 window of 2 MiB in place of 128 KiB | 150 ms without change 5, and 146 with it | No gain. `Produce` took 207, 184 and 192 ms with it. A call that does not read could also hold that much more memory |
| Checking a call of 12 sets on two threads | 118 ms, in one run | That is within what one build varies there, and it puts the filing back on the API's thread. It deserves a run on a quiet machine |

## Wrong guesses

- After changes 1 to 3, `Produce` still took 300 ms with no thread over half busy, and that looked like waiting between stages. It was the log: on these virtual machines, fresh pages of a file in memory come at about 220 MB/s. With a `log-limit` that reuses its pages, the same build took 140 to 210 ms.
- The test host that signs each block while it submits it looked like the limit at 140 ms. With blocks made beforehand, the time was the same.

## What stands in the way

- **A call is read, checked and answered in turn.** With three calls open, a block takes a third of the sum of those: about 140 µs a set for reading and 90 on the pool, on the busy machine. No thread is full. Reading is HTTP/2 in frames of 16 KiB, two more copies, and a wake-up of the host for each 64 KiB.
- **Routing is still on one thread,** at up to 1 µs a fragment with that thread's own sends. Workers take the same lock for each echo. So the next limit is near 80 ms.
- **`Produce` still codes each set three times.** Only the first is serial, but the other two cost the pool about 100 ms a block.
- **A call for each set** still takes 0.4 s from a Python host, so [bug 520](bugs/520-a-full-block-overruns-its-slot.md) stays open.
