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

## A second attempt: the client

A profile showed the Rust client busy with copies and page faults, and a plain call still opened a connection. Three changes stayed:

4. **The caller's task drives the connection,** as it does for `Follow`. A request is encoded once, into a buffer of the right size. Calls side by side each have a connection, and so a window of 128 KiB.
5. **The client keeps up to three connections,** with their buffers. One that the node has closed is dropped. If one breaks during a request, the request is sent once more.
6. **The node decodes a request where it was read.** The gRPC library had copied it again.

The commit "Trial: submit on connections that the caller's task drives" has a switch for each row. The lone node's log was in memory, and it shared four cores of a busy machine with the client.
A figure is the median of 33 or 36 blocks of 8 MB, times five, with the quartiles. The rows ran in turn, three blocks at a time.

| ms for 40 MB | A call for each set | `submit_sets` | Verdict |
| --- | --- | --- | --- |
| Change 4 | 715 (633–894) | 365 (326–419) | |
| And 5 | 480 (414–590) | 310 (255–340) | |
| And 6 | 465 (383–603) | 265 (205–295) | kept |
| And a request's frames in one write | 470 (340–508) | 255 (223–290) | no gain |
| That, and the check's scratch memory is kept | 420 (350–545) | 265 (220–288) | within the noise |
| Or: the ledger and the relay are woken after the answer | 425 (380–535) | 260 (223–275) | the same, and an embedding host's runtime might never wake them |
| Or: the API's thread polls for 300 µs after each call | 445 (415–503) | 250 (230–288) | too little for a core |
| Or: three threads check a large call | 430 (338–538) | 230 (198–275) | it can't touch the first column, which shows the noise |
| Or: frames of 96 KiB | 360 (263–493) | 220 (185–268) | each connection would be charged for them, so a small node would take fewer |
| Or: frames of 256 KiB and a window of 1 MiB | 445 (328–530) | 210 (180–263) | the same |

Change 4 was not timed by itself. These are five rounds of the old and the new client and node in turn, on the same busy cores, without LTO. Each figure is the median of three blocks of 40 MB. No quiet machine has timed them.

| ms | A call for each set | `submit_sets` |
| --- | --- | --- |
| Before | 776; 874; 834; 1,066; 970 | 349; 402; 366; 427; 367 |
| Changes 4 to 6 | 378; 368; 486; 510; 486 | 224; 241; 274; 310; 279 |

The late waking was the fix that bug 520 had proposed. On a member whose host is Python it showed no gain either, with or without polling: 0.7 to 1.0 s in all variants.
There no item had over a seventh of the API's thread. Waking and sleeping took 14%, the allocator 12% (the relay takes a copy of each fragment), the check 11% and copies 9%.
A member also answers only as fast as its relay sends, so 0.1 s would need an upload of 8 Gbit/s.
