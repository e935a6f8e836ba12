# Floods, and a flood aimed at one set

This is the design of 0.2.0. [unverified-queue.md](unverified-queue.md) says what replaced it.

Figures are from `keelway testnet --nodes 1 --load full --seconds 6 --attack ...` on a quiet 32-core EPYC VM, on
the AVX2 path; each cell is one run. A lone node has no repair, and a set's fragments arrive together, so any
overflow of a socket loses a block.

## The problem

The router's key keeps a sender from choosing an owner, but not from choosing one set. Then 500,000 forgeries a
second reach one thread, which can't even read and hash that many.

| Option | Verdict |
| --- | --- |
| Steer by signature too | Not built. Most honest packets would need a hand-over, always. |
| Reprogram the kernel's steering for hot keys | Not built. It needs a detector, and a sender can change keys faster. |
| **Threads with time to spare read the flooded sockets too** | Chosen. They pass on only what is authentic, so a set still has one owner. |

## The steps

| Commit | Change | Blocks of 15 | Lost at the socket |
| --- | --- | --- | --- |
| 2af106b | 4 owners, no help | 0 | 1,469,000 |
| 2af106b | Helpers check every signature | 0 | 394,000 |
| 2af106b | The same with 6 owners | 5 | 154,000 |
| 25774ea | Helpers shed too, with the owner's triage | 7, 9 | 74,000, 102,000 |
| 239b6b3 | Helpers look at all neighbours on each turn; clean addresses earn 8 checks a batch | 13, 14 | 40,000, 37,000 |
| 7197b09 | Four sockets an owner; a root needs 2 positions, not 4 | 14, 15 | 19,000, 0 |
| 0008e40 | Shedding starts at 900 queued packets, not 1,800 | 14, 13, 14 | 10,000, 26,000, 14,000 |

- Helpers first looked at one neighbour a turn, to save system calls. Once the flooded queue dipped, they came back
  to it 4 ms later, and the socket held 6 ms.
- The buffer limit is for each socket, so four sockets hold four times as much without root. The kernel picks among
  them at random, and the reader sorts a batch by receive time.
- Shedding was taken to be harmless, until a run with replays lost a block with no socket drop at all. The likely
  cause: each screening thread turned away a set's first three positions. No run has done it since it became one.
- The last step was for `bogus-wide`, whose median was 14 to 23 ms, and 3 to 14 ms after it.

## When to shed

The first rule was a socket more than half full. On a busy machine that turned away 351 packets at plain full load:
the thread had only been kept waiting, and was catching up fast. Now a queue must be long and growing, or nearly
full. Growth is judged by the packets' age, because the kernel gives back buffer space in steps.

## Where that left it

All with `--memory-limit 256MiB`, but for `flood`, which was pinned to 6 cores. The first three rows are at 0008e40,
the rest at 7197b09. No run had a violation, and none peaked above 93 MiB.

| Beside full load | Blocks | Delivery p99, ms | Cores |
| --- | --- | --- | --- |
| 500,000 bogus keys a second, wide | 15, 15, 15 of 15 | 43, 49, 78 | 6.2–6.4 |
| The same at one set | 14, 13, 14 of 15 | never | 6.1–6.2 |
| 700,000 forged and replayed (`flood`) | 14, 14, 14 of 15 | never | 5.9 |
| 100,000 replays | 15, 15 of 15 | 28, 113 | 2.6–2.9 |
| Sets that never finish | all | 8.7 | 2.4 |
| 60 MB without its first set | all | 15 | 2.4 |
| 16,384 one-fragment sets | all | 9.0 | 2.5 |
| Data prefixes | all | 17 | 2.5 |
| A stalled consumer | all | 7.0 | 2.4 |

So on this CPU the two heaviest floods still cost a lone node a block or two, and 50 ms is not always held. In each of
those runs the longest delay fell in the first second, when the flood meets a node with no signature tables and
untouched memory. That the lost blocks are from that second too is a guess. A quiet machine with AVX-512, where a check
costs a fifth as much, was not at hand.

## Four causes of the lost blocks and false overloads

An audit also saw 496 packets turned away half a second into plain full load. Runs here take 4 s, three each, on the quiet machine.

| Case | e93d848 | 03ad7c2: shed packets are put off | 785e4c1: all four fixes, 8 s |
| --- | --- | --- | --- |
| Full load on 3 cores: turned away | 2,506, 5,326, 213 | 0, 0, 0 | 0, 0, 0 |
| The same: p99, ms | 27, 42, 9.5 | 17, 28, 20 | 5.1, 9.0, 7.4 |
| Replays: p99 | 26, 45, 28 | 25, 16, 17 | 3.8, 3.8, 4.0 (14 s) |
| Wide: p99 | 43, 58, 53 | 36, 56, a block lost | 9.7, 8.7, 8.7 |
| One set: runs that lost a block | 2 | 3 | 0 |
| `flood`: runs that lost a block | 3 | 2 | 0 |

The last three fixes were measured together, and the longer runs of the last column dilute a bad start.

1. **A stall looks like a flood.** No rule on the queue's trend told them apart. Now shed packets wait in a queue of
   8,192, and are checked when the thread has time. Only what finds it full is turned away. Shedding became
   nearly harmless, so the trend rule went, and it starts once a batch is 3 ms late. This ended the false overloads and saved no block.
2. **Cold tables.** The guess above was right. A profile of the first 20 ms on AVX2 had 47% of 5.4 cores in checks without a
   table, and still 24% from 50 to 100 ms. A node with several owners now builds the window's tables at its start.
   That helps only if the clock sets the tip, or the window is otherwise right by then.
3. **A collision in triage.** One wide run lost a block with no drop at the socket. Reading the code showed that a later
   forgery in a batch could take an honest root's place in the table of sightings, and then all of that set's fragments in
   the batch were shed. A root now keeps what it earned until the batch ends, and a test holds that.
4. **Lateness was read from a batch's newest packet.** With a threshold of 4 ms the median under `wide` was 9 to 15 ms. The likely reason is that an
   owner's four sockets drift apart, and the newest packet is from the shortest. It is read from the oldest now, and the median is 3.4 to 3.8 ms.

A threshold of 1.5 ms (03ad7c2, by a variable) lowered the median under `flood` from 14–26 ms to 9.5–14, and saved no block.
It is too close to the 1 ms nap, so 3 ms was chosen without a series of its own.

Sighting signatures before hashing was not built. It would make a shed packet cheaper, which matters from 1,500,000 packets a second.

## A long stall still looked like a flood

The audit went on failing `no-overload`: 496 and 688 packets turned away, half a second into full load. Its senders take three times the
node's CPU while they start, so on eight shared cores the node stood still for over 130 ms. Full load puts off 50,000 bogus packets a second,
which fills the queue of 8,192 in 160 ms, with the sockets still half empty. Four cores on the AVX2 path showed it in every run, and so did
a SIGSTOP of 200 ms (`a_stall_that_the_sockets_ride_out_costs_no_packet`).

| Option | Verdict |
| --- | --- |
| A larger queue | Not built. It moves the limit, and costs 1.3 kB a packet. |
| A budget of time, or a rule on the packets' age | Not built. Age is the same in both cases, which is what sank the rule on trends. |
| **The share of packets that is put off** | Chosen, fec7a4a. Full load puts off one in six, and a flood over two in three. |

Above a third, a full queue turns packets away as before. Below it the thread makes room by checking the oldest. That slows the draining of the
socket, so a socket that is nearly full overrides it:

| Turned away | Before | Override at 1/2 | **At 2/3** | At 3/4 |
| --- | --- | --- | --- | --- |
| SIGSTOP of 200 ms | 929–2,008 | 59–500 | 0–16 | not kept: three saturated cores lost packets at the socket |
| The audit's start, on four cores | 3,080–9,837 | | 0 | |

Under `flood:8` on the quiet machine p99 was 19–36 ms before and 16–26 ms after, with every block, in three alternating runs. A second series, of
007b7e3 against 22218f8, went the other way:

| p99 of 8 s, ms | Before | After |
| --- | --- | --- |
| `flood` | 13, 20, 13 | 24, 34, 17 |
| `wide` | 7.3, 6.5, 7.4 | 13, 11, 10 |
| `one-set` | 17, 9.2, 8.7 | 50, 9.2, 9.7 |

Each run's worst delay is in its first second, and `wide` is slower in every pair. The shorter nap is as likely a cause as this rule, since smaller batches
cost more on cores that are already full. They were not timed apart.
