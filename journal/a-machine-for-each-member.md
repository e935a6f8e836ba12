# A machine for each member

## The question

Do excess and cost match the model when each member has its own cores, disk and link? And do they hold while a site loses power and comes back?

One machine can't say. With sixteen seats, 80 real nodes on it fall 20 to 30 ms behind the model because they wait for its cores, and they share one disk and one kernel.
The [last large run](where-the-time-goes-2500.md) had ten members on each link. A leader steers only among more than 64 members, so 102 machines in three sites are about the fewest that run the code of a large chain.

## The rig

[Fleet](../docs/internals/fleet.md) has the setup and the last two runs. The machines have four cores and not two, since the tunnels take 0.7 and the kernel 0.4 at this load. Three clusters took 318 core-hours. About 45 of those were idle, while a build waited for a busy machine.

With no node running, all to all:

| Datagrams a second from each machine | 3,000 | 6,000 | 10,000 | 15,000 | 20,000 | 30,000 |
| --- | --- | --- | --- | --- | --- | --- |
| Added delay: p50; p99, ms | 0.6; 21 | 0.9; 50 | 1.5; 73 | 3.2; 233 | 6.6; 220 | 15; 1,915 |

So these machines can't show a p99 of 30 ms, and the table also gives the excess among those with little stolen time. That choice was made after the first run.
Sixteen seats of 32:32 would take the whole link, so the sets are 4:4, and the model was built for that shape.

Every report says `VOID`, with senders 2,857 ms late. That is the gap between two packets at `--noise 0.001`, so it is most likely the sender of that noise, and not a leader.

## The runs

All but the last have four hostile seats, and in all America loses power for 30 s. Times are p50; p99 in ms. Runs 3 to 6 last 90 s and have no calm part, withholding or partition. Each row adds to the one before.

| Run | Change | Calm excess: one proposer; sixteen | America is ready after | Deliveries missing at the end |
| --- | --- | --- | --- | --- |
| 1 | None. Round trips inside a site are 1.4 ms | 8.7; 83 and 14; 166 | mostly not in 100 s | 1,707,163 of 4,697,202 |
| 2 | Cheaper proofs, no polls for a stuck leader, fewer sweeps of a cursor. All parity goes at once, and round trips in a site are 5 ms | 11; 84 and 18; 244 | 93 s at the median, several never | 745,037 of 4,702,506 |
| 3 | The ledger no longer walks its backlog | | mostly not in 60 s | 410,664 of 1,910,256 |
| 4 | A large poll gets 6 s, and a starter answers polls only for its own slots | | 50 s at the median, two never | 51,351 of 1,929,330 |
| 5 | Proofs go to four partners, and their acknowledgements are dropped | | 53 s, and 60 at worst | 20,811 of 1,936,266 |
| 6 | A step is followed by twice its time for reading | | 25 s, one never | 13,968 of 1,930,554, all at that one |
| 7 | The same code, in the whole run | 8.5; 56 and 12; 101 | 32 s, and 52 at worst | 494 of 5,088,882 |
| 8 | The same code, with honest seats | 11; 79 with sixteen | 13 s, and 22 at worst | none of 4,031,448 |

No run had a wrong byte. Runs 1 to 7 end with `FAIL`, for those deliveries and for lies that the same nodes had not reported. Runs 1 to 3 also had fetches by id that failed at the end. The calm parts of runs 1, 2 and 7 differ more by their machines than by their code.
The comparison with 0.7.0 ran on the code and the machines of run 2. Runs 6 to 8 have the repair and the ledger of d344cdb1, and no later change to those was run on these machines.

The rounds' own excess was 8.7; 43 with one proposer, and 20; 98 and 12; 73 with sixteen. The model has 6.1; 6.9 and 6.8; 21. Its seats don't lag and lead by stake, while the testnet's lag by up to 140 ms and lead in turn.

## The answer

In the calm, the model holds for cost and for the typical block. The tail is mostly the machines': among the slowest 1% of run 7, five machines had two thirds, and the largest parts were the ledger's wait and the sync. With sets of 32:32 there is also [a detour](bugs/10308-a-far-leaders-block-takes-a-detour.md) that the model lacks.

The faults did not hold at first. Five things gave way, one behind the other, and none of them is in the model, which has no cores and no TCP:

1. [Proofs used up each peer's rate](bugs/10300-proofs-use-up-a-peers-rate.md).
2. [Unfinished slots kept every partner polled](bugs/10301-unfinished-slots-keep-partners-polled.md).
3. [Subscribers swept their cursors at every block](bugs/10302-a-subscriber-sweeps-at-every-block.md).
4. [The ledger walked its backlog for each set](bugs/10303-the-ledger-walks-its-backlog-for-each-set.md).
5. [Repair read its answers too late](bugs/10304-a-backlog-leaves-no-time-to-read.md).

Catching up [is still too slow](bugs/10306-a-site-catches-up-slowly.md), and one member [was ready too early](bugs/10305-a-starter-counts-by-its-first-answer.md).

## Wrong guesses

- **That six members on one machine would show it all.** They caught up in 4.6 s after the first fixes, and the next run on real machines failed as before. They have five partners, no distance and quicker cores.
- **That an outage alone makes a cursor slow.** Two runs on one machine did not show it. It also takes one older hole, which the withholding probably left.
- **That acknowledgements of proofs kept the answers waiting.** Dropping them did not move the median. The unread bytes in `ss` pointed at the reader's own thread.
- **That the model would give a figure for 32:32 sets on such links.** With sixteen seats and 150 Mbit/s it had not ended after ten minutes.
