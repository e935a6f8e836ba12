# Submitting a full block

## The problem

A leader that submitted 40 MB with a set in each call took 0.9 s, where a slot has 0.4 ([bug 520](bugs/520-a-full-block-overruns-its-slot.md)).
The targets were a slot for that way, and 0.1 s for any way. **Both are missed.**

The block is 1,298 sets and 101 MB of fragments. One check takes about 30 µs a set and three copies about 15, so the limit is near 0.06 s on one thread.

## What was changed

1. **One check.** The API's thread checked every fragment, and a worker then checked and recovered the set again. Now the check of a whole set is its recovery, after which the other
   fragments are compared with the rebuilt ones. The set goes straight to the owner, which saves two wake-ups as well. Anything else takes the old way, so a bad or repeated set gets the verdict that it got before.
2. **Calls side by side.** `Client::submit_sets` keeps three calls open and puts up to 12 ready sets into each. The pool checks a large call. HTTP/2 already is a stream, so the
   protocol has no new method, and this works with 0.6.0 too.
3. **Large reads.** A connection read 8 KiB in each turn, to bound the calls that one read starts. That was ten turns for a set. The rest of a frame starts no call, so it no longer counts.

Milliseconds until the last answer, on a quiet 32-core EPYC VM with AVX2. Each figure is the median of one run's five or seven blocks, for three runs in turn.
The lone node is `cargo bench -p keelway --bench submit`, whose plain calls each open a connection. The member is one of four with four cores each, and its host keeps its connections.

| | Before | With change 1 |
| --- | --- | --- |
| Lone node, a call for each set | 1,026; 1,059; 1,188 | 589; 593; 651 |
| Lone node, change 2 | 258; 352; 420 | 220; 236; 239 |
| Member, a call for each set | 980; 920; 959 | 594; 611; 646 |
| Member, three calls of 12 sets at a time | 372; 361; 378 | 364; 343; 459 |

Change 3 came after that series, and was timed only on an overloaded machine. In one pair on a member, the API's threads took 320 ms of CPU for a block against 460, and 220 against 380 with calls side by side.
On a lone node, four pairs there showed no gain in time beyond the noise.

## Tried and dropped

Each is one argument of the HTTP/2 server, timed with change 1 and without change 3. Both would cost memory for every connection.

| Trial | Member, a call for each set | Lone node, change 2 |
| --- | --- | --- |
| Frames of 128 KiB in place of 16 | 534; 553; 589 | 253; 285; 251 |
| The same, and a window of 1 MiB in place of 128 KiB | 597; 584; 652 | 224; 234; 223 |

## Wrong guesses, and what is left

The second check looked like half of the time, and the window like the rest. But a check is 30 µs of a call's 700. With calls side by side, the API's thread is the limit, at about 150 µs a set:
a quarter is waking the sender, a sixth is page faults because the allocator gives each request's buffers back, and a seventh is copies. Only memory that the host and the node share would remove all three.
