# Peak load: a million packets a second

*Quiet* is a 32-core EPYC VM with AVX2 that ran nothing else, with the log on its disk. **Each figure from it is one run of 3 s**, so differences under a fifth show little.
*Busy* is a Zen 5 VM whose other cores were all compiling. [one-account.md](one-account.md) has the rules of admission.

## Where the time goes

The roofline is from a prototype's profile on such a machine, scaled to peak load. The node's row is a profile of one second.

| Cores at peak load | Kernel | Ed25519 | SHA-256 | Erasure code, copies | All else | Sum |
| --- | --- | --- | --- | --- | --- | --- |
| Expected | 1.9 | 0.35 | 0.45 | 0.2 | 1.0 | 3.9 |
| Measured | 1.8 | 0.38 | 0.33 | 0.2 | 0.6 | 3.3 |

We expected the owner's lock. At peak load, spinning for it now takes 0.4% of the node's time, and the kernel takes over half.
So we removed work in order of its size, and did not divide the owner. **From about 1.1 million packets a second of full load's mix, and with small sets, the lock is the limit**, and those targets are missed: see the end.

## Changes

| Change | By itself |
| --- | --- |
| Each worker remembers 2,048 finished sets, and settles their packets by their headers. A large batch does not compare a packet with the held fragment of its position | `bench core` with 2.4 copies, busy: 412 to 354 ns a packet. Honest packets: 535 and 556, which is noise. Looking up sets fell from 3.4% of the node to 1.4% |
| Rebuilt fragments are copied for the relay before the lock, and a batch's sets are filed in one turn at it | Turns for each set had been 6% of the profile with 4:4 sets, and left it. The spinning moved to the other turns, and the rate did not rise |
| No search of the unverified queue for a set that was checked at first sight | Not timed apart |
| Packets are put aside only if another slot gains | See [one-account.md](one-account.md). Not timed apart |
| The queue of unverified packets has its own lock | Quiet, two runs each. 4:4 sets at 713,000: the workers took 3.5 and 3.2 cores, from 3.8 and 3.9. Full load's mix at 1.2 million lost blocks either way |
| Four steered sockets, each read by one worker at a time | Below |

A shared table of finished sets would need atomic entries of 32 bytes, or a short tag that a leader might make collide. A table for each worker needs neither, and costs one look-up for each worker and set.

## Sockets

Workers that read one socket together took turns at its lock in the kernel, and each got a part of every set. The trial is the commit "Try claims on the sockets, more sockets, and steering by signature".
Quiet machine; the workers' cores, and p99 in ms.

| Load | One socket | Four at random | Four at random, one reader each | **Four steered, one reader each** |
| --- | --- | --- | --- | --- |
| Peak, eight cores. 0.6.0 took 3.2; 6.8 | 3.0; 6.8 | 3.0; 7.7 | 2.8; 4.2 | 2.6; 5.5 |
| Peak in bursts of 100 ms | | 4.0; **27** | | 3.1; **45** |
| Full load's mix at 900,000, four cores | 3.4; lost 8 blocks of 22 | | | 2.7; 22 |
| 4:4 sets at 570,000, eight cores | 3.8; 24 | 4.3; 508 | | 2.9; 21 |
| Full load. 0.6.0 took 1.3; 2.6 | 1.3; 2.9 | 1.2; 2.2 | | 1.3; 2.6 |

One socket with one reader at a time lost 14 blocks of 15 at peak load, on the busy machine: reading alone takes about a core.

**What steering costs.** Bursts wait longer, since only four workers read. A sender can aim at one socket, which has a quarter of the buffer. So packets are spread at random for about 10 s once one socket gets a third of 65,536.
Our first limit was 3/5 of 8,192. A script that pauses the node for 190 ms at full load then lost blocks in three runs of three, since its forgeries begin alike. With a third it passed three of three. The figures above are with that first limit.
A forger who stays under a third can still shorten by a quarter the pause that the sockets ride out, and by more if he begins during it. Larger sockets would mend that, but a node refuses a container that can't hold its buffers, so it would have broken those sized for 0.6.0.
A node that may have only small buffers is not steered.

## Against 0.6.0

Quiet machine, in turn. Every block came, unless it says otherwise.

| Load | 0.6.0: p99 in ms; cores | Now |
| --- | --- | --- |
| Peak, eight cores | 6.9; 3.6 | 6.7; 3.3 |
| With blocks of 60 and 20 MB; with 100 ms slots; in bursts | not run in turn | **43**; 5.9; **49** |
| Full load's mix at 900,000, four cores | not run in turn | 20; 3.3 |
| Full load beside eight spinners, four cores | 11.5; 1.4 | 9.5; 1.3 |
| Beside 500,000 forged siblings a second | 9.2; 2.9 | 10.0; 2.5 |
| Beside replays | 2.9; 2.0 | **4.1**; 2.0 |
| Beside a liar who churns sets | 107; 1.7 | 10.5; 1.6 |
| Full load on one core, which neither holds | lost 1 block of 7 | lost **2** |

## What is left

| Load, on the quiet machine | Target | Result | Spinning for the lock |
| --- | --- | --- | --- |
| Full load's mix at 1.2 million, eight cores | 1.4 million | lost 17 and 23 blocks of 30, on 4.1 cores | |
| At 1.5 million | | lost 36 blocks of 37, on 4.2 cores of six workers | 10% |
| At 2.1 million, 16 cores and 12 workers | 2 million | lost 50 of 52, on 6.7 cores | 31% |
| 4:4 sets at 856,000, eight cores | 900,000 | lost 19 of 22, before the queue had its lock. 713,000 are held, with a p99 of 22 to 24 ms | 22% |
| Bursts of 2 million a second for 10 ms | p99 of 3 ms | 13 ms, not steered | |
| Full load | 1.2 cores | 1.7, as in 0.6.0 | under 0.3% |

Under the first four loads the workers also nap for the lock, so they leave cores idle. Those profiles are of a node that was already losing packets.

### How to divide the owner

[shards.md](shards.md) has what was built later, and the present figures. The plan was this. Steering gives each socket its own sets, so an owner for each would keep them in one cache.

1. **An owner** has what is keyed by set: `Sets::incomplete`, `by_age`, the rows, `quiet_timers`, `touched`, `claims`, `verdicts` and `rivals_of_recovering`. Pick it by a keyed hash of slot and set index, so that two versions meet.
   Steer by the same hash, in place of the signature. Rows get an owner's own small `SetTable`, so `SLOT_ROWS` must grow.
2. **The accounts** have the rest behind one lock: reports, recoveries, searches, packets aside, the pool, `closed` and each slot's sums. A worker takes it once at the end of a batch.
3. `standing` reads a copy of `has_plenty` in an atomic, and takes the accounts' lock only when that is false. `Sets::charge`, `note_accepted` and `add_cost` append to a list in the owner.
4. `finish_batch` locks each owner that the batch touched, then the accounts, and moves that list and the owner's reports over. One set's reports then keep their order, since they wait in its owner until both locks are held.
5. `take_reports` pops places under the accounts' lock, and fills them under their owners' afterwards. The ticket already makes a stale place harmless.
6. Each owner publishes its oldest set's age and its next timer in atomics. A drop takes the owner with the oldest, so the order stays node-wide.
7. Relay marks become atomic bits of a slot, since overlapping sets share them. `Close` goes to the accounts first, and then to every owner.

At full load the kernel has 46% of the time, a quarter of it in switching tasks, and Ed25519 on forgeries 16%. No change here touches either.
The locks of the window and the schedule are in no profile's first 25 lines, so they stay.

## The attack search's costs

Its model gives the workers 2.1 cores for peak load's honest packets. They took about 2.2, after 0.4 for the forgeries. For 4:4 sets at 570,000 it gives 1.8 against about 2.3.
We left its constants, so it is a fifth too kind to small sets.

## Interleavings

`crates/intake/src/worker/interleavings.rs` runs the real workers under `shuttle`, which switches threads at each turn at the lock. Loom would try every order, and 16 workers have too many.
