# Putting packets aside

**Problem.** Four rules guessed from a slot's packets for each set whether its leader lies, and each answered by discarding packets: filling sockets, lone parity at late workers, a full queue of reports, and a
slot with too many leaves to rebuild. A fifth path, the overflow of the unverified queue, discarded honest packets whenever the workers were short of time. Honest traffic met all five (bugs 81 to 85 and 87).
A lone node has nobody to repair from, so each discarded packet could be a lost block, with most of the memory free.

## Options

| Option | Why not, or what it gave |
| --- | --- |
| Tune the thresholds | An honest 2:2 block and a liar's look the same, so any threshold loses some honest shape. |
| Drop the rules | They were added for real attacks: tiny sets overflow the sockets, where the kernel drops every slot's packets alike. |
| Put the packets in the queue of unverified ones | It holds 8,192 packets in one order, which is 30 ms of full load, and a forger can flush it. |
| Hold them as sets | A 1:1 set takes 6.5 kB as a set and 1.3 kB as a packet, and opening it is the cost that the rule avoids. |
| **Copy them unchecked into the memory that the sets leave free** | Kept. The guess now decides only the order. |

## What the kept design needed

- **It must yield.** Unchecked packets may never evict a set (SPEC.md 1), so they are not charged to the sets, and are cut back to what the sets leave at the end of each batch.
- **Pages of their own.** A packet in a cell would share pages with honest fragments. Turning it away would then free no page, the measured pool would shrink, and honest sets would be refused. So packets lie in
  48 KiB bunches, a size that no fragment has.
- **An end to lateness.** The owner heard of the sockets only with a batch that had packets. After the last late batch it would have stayed late for good, so an empty read now reports empty sockets.
- **Sets with k positions are not dropped**, which lets a liar fill the pool with them. The room that a slot has for such sets therefore falls with its cost for each packet.

## What went wrong on the way

| Try | Result |
| --- | --- |
| One threshold: slots that hold over 2.5 kB for each packet stop at 1/8 of the pool, all others at 7/8 | A liar who sends just k of each 32:32 set holds 1.7 kB, filled 7/8, and had the honest slot put aside. An existing test caught it. The part is now 512 bytes over the slot's cost. |
| No upper limit on the packets for each set that filling sockets ask for | Sets of 4:4 were put off behind a liar's 1:1 sets, which an existing test forbids. The limit of 6 is back, and is lifted only once the sockets are half full. |
| Only the four rules put packets aside | On starved cores, 8:8 sets with jitter still lost 6 of 8 blocks, with 322,000 packets turned away at 212 MiB. Those came from the unverified queue: once it overflows, small groups pay eight times over for a check, which keeps it overflowing. |
| All of a live slot's overflow is put aside until 1,024 of it have failed | A forger who aims at that slot got 1,674 checks where a test allows 1,270. It is now 256, and one more for each authentic set. |

## Limits

Memory buys time, not capacity. About 400 MiB hold 1.3 s of full load, so a node that is short of CPU for longer still turns packets away, and says so. On cores that were so starved that the sender
itself fell 0.4 s behind, full load in 8:8 sets with jitter gave 2 blocks of 8, at 456 MiB.

## An honest slot looked dear in a stall

A model testing the change found that a stall which just outlasts the memory cost two to three times as many blocks as in 0.5.0: 3, 5 and 3 against 1, 2 and 1. A slot counted as dear by what it held for each recent packet.
In a stall it holds all of its 400 ms while its packets fade in 100, so every honest slot had its tail put aside, and the next slot's head then pushed that out. A slot is now judged only by what it has lately cost.
`a_stall_puts_no_honest_slots_tail_aside_while_its_sets_have_room` failed before that.

## Drops belong to the slot that causes them

Only the benchmark showed this one. Beside a liar who churns sets, the honest p99 was 205, 38 and 221 ms, against 12 to 13 on 0.5.0. Bug 83's fix held back only a slot that had drops or lies of its own in the queue.
But a new set pushes out the oldest, which is in another slot. So the liar's newest slot went on, and its drops took the honest slots' room. While any drop waits, every slot again needs room, and has its packets put aside if it has none.

The same runs lost one block beside 500,000 grouped forgeries a second, on a disturbed machine at 3.7 cores, and the others took up to 0.3 cores more than 0.5.0. Each packet that left the unverified queue was read again,
cold and under the lock, to find its slot. The queue now keeps the slots beside it. We did not show that this was the cause of that loss.

## What it costs

Three runs of each, in turn, on an idle 32-core machine with AVX2. Each figure is a run's delivery p99 in ms. Every block came.

| Case of `bench/node.py` | 0.5.0 | With all of this round's first fixes | Cores, before and after |
| --- | --- | --- | --- |
| `lone:12` | 1.9, 1.5, 1.7 | 1.3, 1.9, 1.5 | 1.70 to 1.85; 1.63 to 1.88 |
| `member:8` | 2.6, 3.2, 2.9 | 2.5, 3.3, 2.4 | 1.94 to 2.07; 1.77 to 2.04 |
| `small-sets:5` | 12.3, 12.3, 11.5 | 11.8, 13.6, 11.8 | 2.05 to 2.12; 1.90 to 2.40 |
| `churn:11`, after the change above | 15, 12, 14 | 19, 20, 19 | 1.51 to 1.63; 1.55 to 1.69 |
| `groups:5`, likewise | 14, 22, 14 | 5, 12, 18 | 2.69 to 3.02; 2.46 to 3.13 |

Beside the churning liar, the node also peaks at 230 MiB of 256, against 193 to 212.
