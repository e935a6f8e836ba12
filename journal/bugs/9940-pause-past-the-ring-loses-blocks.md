# 9940: with the ring, a pause that the buffers ride out loses blocks

Status: fixed

**Found by** a model that gave the same backlog to nodes with and without the kernel's filter. No release has the ring.

**Trigger.** A lone node with 11 workers is paused for 1.4 s beside 50,000 packets a second, of which 96% are forged. They fill the ring and go on into the sockets, which drop none. The honest sets are 4:4, and come in random order with nothing to spare.

**How it showed.** The node turned away up to 9,800 packets, lost up to 11 of 12 blocks, and said `overload`. These runs were on a busy machine:

| Case | Runs | Turned packets away | Lost blocks |
| --- | --- | --- | --- |
| With the ring | 25 | 18 | 12 |
| The same, with a pool of 16,384 cells | 16 | 1 | 1 |
| A backlog that fits the ring | 10 | 0 | 0 |
| No pause | 7 | 0 | 0 |
| Without the filter | 19 | 0 | 0 |
| 0.7.0 | 9 | 1 | 1 |

If the traffic went on after the pause, 5 of 5 runs lost all 12 blocks. A member, whose ring is smaller, lost blocks in 4 of 5.

**Causes.**

- Beside a ring, the sockets' pool has 4,096 cells. The workers' reads and a half-full sieve hold more, so every parked packet counts as needed, and is let go whenever the savings are low.
- One batch from the sockets can be read before the ring's older packets. `Savings::pass_time` then moves on to its time, the savings' cap throws that time away, and the ring's packets earn no checks. This is inferred from one run with 5 workers: 27,195 is the ring's forgeries less the 4,096 checks of full savings.

**Fix.** A backlog's longest wait earns checks of its own, in whatever order it is read. They go to the packets that the sieve would otherwise let go. The pool keeps its size. No packet was turned away in 78 runs after that.

**Tests.** `a_backlog_of_full_load_is_checked_whole_in_any_order`, and `pause_past_the_ring.py`.
