# A node that is short of CPU

These are the attempts at bugs [932](bugs/932-shuffled-small-sets-on-shared-cores.md) and [821](bugs/821-two-cores-behind-a-veth.md). **None was kept**, since the gain was uneven and other loads lost.

*Busy* is a Zen 5 VM whose other cores were all compiling. *Quiet* is a 32-core EPYC VM with AVX2. In the last table it ran four scripts at once, and its host held back up to 13 s of CPU time from a run.

## Why shuffled 8:8 sets are lost

We printed each slot's sets and packets aside four to eight times a second, and profiled the node. It was on the busy machine, and got 1.1 to 1.5 cores.

1. **It lacks CPU.** A shuffled block takes about 1 s of a core, and one comes every 0.4 s. In order, the same packets take 0.55 s, and all 12 blocks came.
2. **The sockets overflow first,** with the process at 183 MiB of 512. Packets of open sets are never put aside, and they take nearly all the time.
3. **Those drops hit every slot.** One run accepted 341,000 fragments, and two blocks of 41,536 came.
4. **Slots with packets aside share time and losses** by price. That price is noisy: a set is charged before its packet is credited, so like blocks had prices from 13 to 98.
5. Spinning for a lock whose holder had lost its core took 18% of the time.

Memory is not the first limit. It holds the packets of three blocks.

## What was built

"Take out the trials for bug 821, which gained nothing" (7a9fc0e3) has all of it, with its tests. "Try shedding before the look-up" (28b40f6b) has an earlier form behind switches.

| Change | By itself |
| --- | --- |
| Packets aside are handed out by set, and like slots are served by age | None: 2 blocks of 12, busy and quiet. The sockets still overflow. A tree as the index took 6% of the time, and links under 2% |
| A worker spins 3 µs for a lock after its first nap, and not 50 | Spinning fell from 18% to 6%, measured with the next change on too. On top of the first alone, still 2 blocks of 12 |
| Above half-full sockets, such a slot's packets all go aside, and its sets get a turn every 20 ms | Busy, with the others: the sockets lost 0 to 46,000 packets, from over 300,000. 3 to 5 blocks came |
| A slot that has lost 4,096 packets is given up, and so is one more for each 300 ms of full sockets | Not timed apart |
| Slots with six packets for each set go aside above three quarters | Not timed apart. From a half, and staying there, 8:8 sets in order got 7 blocks where the old build got 12 |

The form behind switches got 9, 5 and 5 blocks on 0.9 to 1.1 quiet cores, where the old build got 1 in its one run. But a small honest block then waited behind a liar's older packets: its p99 was 1,027 ms against 58, busy.
So the final form applied the order by age only to slots with 4,096 packets aside and more than one for each set. Quiet, three runs in turn:

| Load | Old (6c29d806) | Final form |
| --- | --- | --- |
| `shuffled_blocks_lost.py k=8 spin=8`: blocks of 12 | 1, 2, 3 | 1, 6, 6 |
| With `spin=16` | 1, 2, 1 | 1, 1, 1 |
| In order, with `spin=30` | 1, 2, 1 | 1, 1, 5 |
| 4:4 sets at 928,000 a second on eight cores: blocks of 24, 2 s after the end | 24; two runs timed out before it | **9, 6, 16** |
| `small_sets_beside_liar.py`, the backlog's case: p99 in ms | 20, 12, 12 | **20, 24, 59** |
| `tiny_lies_delay_blocks.py`: p99 | 34, 33, 32 | **40, 38, 45** |
| `small_sets_parity_last.py k=2`: p99 | a block lost, 53, 154 | 456, 32, 116 |
| `late_sets_at_least_memory.py k=2 rate=100000 sets=1200`: blocks lost of 4 | 2 with a late sender, 0, 0 | 0, 0, **3** |
| Bug 821's load: blocks of 7; cores | 7 and 1; 1.9 | 2, 2, 2; **1.5 to 1.6** |

One run of `churn:9` also had a p99 of 92 ms with the final form. The attack search and 2,000 seeds passed it, so neither sees these costs. We did not find which change causes which loss.
The idle part of two cores in the last row points at the shorter spin, since a worker then naps where it would have got the lock. The 4:4 sets point at the rule of three quarters.

## Why two cores behind a veth lose packets

No one cost stands out. A profile on the busy machine gave the relay's sends 23%, reading 21%, signatures 8%, hashes 6% and locks 2%.
On the quiet one the workers took 1.1 to 1.2 cores and the relay 0.35 to 0.43. It mostly lost packets when the senders reached only 1.1 million a second, and hardly any at 1.3. So it seems to fail when the whole machine is slower.

A small shortfall is enough. The kernel gives a full socket's space back a quarter at a time, so it drops long runs: 5% of the packets cost 4 blocks of 7. The same share at random would cost none.

| Trial | Result |
| --- | --- |
| A sixteenth of the ration while ticketed packets wait | No fewer strangers were read. A full batch already has only 16 of theirs |
| Sets' timers run up to 20 ms later while the workers are late (305d6de7) | A member on one busy core lost 149,000 and 211,000 packets, against 121,000 and 246,000 |
| The relay pauses between rounds while the sockets are behind (94231dd9) | 122,000 and 327,000. The relay took 0.22 to 0.24 cores against 0.24 to 0.26 |

## Wrong guesses

- **Searches for shapes run away under a backlog.** The erasure code had 16 to 24% of a profile. That build lacked link-time optimisation, and with it the share is 2 to 3%.
- **Strangers take a quarter of a core from a member that is behind.** Most of those checks were probably made after the last block, since the hostile senders ended 2.7 s late.
- **Putting packets aside is cheap beside working on them.** Reading and copying alone took all of 1.2 busy cores, and a fresh page 2.2 µs.

## What is left

- Give up a slot at its start, before any copy. That needs a measure of the node's capacity, since a wrong guess loses a block that memory could have saved.
- Have the kernel drop a few packets at random before a socket is full. By arithmetic, that covers a shortfall of about 7% for 32:32 sets. It would cost blocks without parity their packets after a pause. It was [tried later](drops-in-runs.md).

No speed target gained anything from this. [shards.md](shards.md#what-is-left) and [tickets.md](tickets.md#figures) have the earlier attempts, and only the 4:4 sets and the veth were tried again.

| Load | Target | Last measured | Roofline, and what is left |
| --- | --- | --- | --- |
| 4:4 sets | 900,000 within 25 ms | 784,000. At 928,000, a p99 of 4.1 s | A set takes 49 µs, of which the kernel, the signature and the hashes need 30. Admission does not change that |
| Full load | 1.2 cores | 1.7 | 0.96. A busy profile on AVX2 has signatures at 17%, reading at 16%, switching tasks at 9% and the log's writes at 10%. Larger batches would cost latency |
| 16 cores | 2.0 million | 1.65 | The ledger would need 670 MB/s in synced commits, and the senders fall behind |
| A lone node under the peak flood | all of it, within 10 ms | half, within 21 to 36 | Reading 2.4 million packets at 1.2 µs takes 2.9 cores, and peak load's other work 2.3. That leaves 2 µs for each hostile one, and a check takes 6 |
| A member under it; with members flooding | 10 ms | 11 to 16; 20 to 36 | The ration begins only once the open queue overflows, and suspensions later. We suspect that this start is the p99 of a run of 5 s, but did not time it apart |

Forgeries are still copied before they are turned away. A forger can give one any header, so a rule that spares the copy would spare it only for careless floods, or lose the first packets of honest sets.
