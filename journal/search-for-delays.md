# Searching for what delays honest slots

## The problem

The search of 0.3.0 passed 832 attacks, and six hand-made ones then cost honest blocks or seconds of delay. It had one lying slot, tiny honest blocks that
were always on time, and a clock in which work took no time. So it could see none of them.

## Options

| Option | Outcome |
| --- | --- |
| Real processes | Reasoned only. An attack takes a quiet machine for 10 s. On our busy one, a control without any liar had a p99 of 47 ms |
| Advance the clock by the thread's own CPU time | Reasoned only. No seed would replay, and the simulated disk is memory |
| Run the production code, and charge measured costs for what it did (chosen) | Exact replays, at about 5 core-seconds an attack. The model can be wrong, as it was once |

The relay's queue and pace were taken out of its threads for this, so the search runs them and no copy.

A consumer's costs came from real backlogs of 16,000 events, in µs an event, on a busy machine:

| Backlog | A bare HTTP/2 reader | `keelway tail --json` |
| --- | --- | --- |
| 1:1 sets in order | 3.8 | 8.1 |
| the same with 130 open slots, so cursors of 4,253 bytes | 24.1 | 29.4 |
| 1:1 sets shuffled | 27.7 | 32.7 |
| 1,290 sets of 32:32 | 30.5 | 51.9 |

The search models `tail`, since that is the consumer that we ship.

## On 0.3.0

The search was ported to 8374647, with that version's relay queue. Of the 96 attacks of this kind among seeds 0 to 255, 35 passed a bound, with no round of variation.

| Known attack | Seed | Found |
| --- | --- | --- |
| a late honest block beside a liar's incomplete sets | 53, 113 | 2 and 1 blocks lost |
| a shuffled backlog | 197, 168 | 110 ms and 1.5 s |
| slots kept open | 133 | 606 open slots |
| 1:67 sets next to the tip, at a relay | 152 | 5.5 s |
| wide sets in every third slot | 77 | 59 ms |
| the drops of closing slots | none | Seeds 72 and 181 close slots of 16,385 sets and cost 4 s, but beside 600 open slots. Seven draws with just this shape gave one failure, and that was lost blocks |

The first draws almost never made a rule-abiding slot of small sets, since each of four choices had to fall right. Three draws in four now break no rule.

## On the new rule

| Seed | Finding | On a real node | Mended by |
| --- | --- | --- | --- |
| 85 | 32:28 sets with just k sent cost less for each packet than honest sets, whose later packets were not counted, and starved them at the relay: 193 ms | 835 ms at full load. With 10 MB blocks 1.9 s, where 0.3.0 had 50 ms | 1505175 |
| 57 | An honest fragment waited for the burst, the current round and its own round: 75 ms | not visible on loopback, which has no wire | 1505175 |
| 253 | A consumer saw 296 open slots | not run | 1505175 |
| 1024 | Small sets in the log's order were released faster than `tail` reads: 192 ms, and 971 ms after variation | 60 ms before and 93 to 1,700 ms after, but a control had 47 ms, so these show nothing | 7311c1a |
| 2009.2108.2130 | 3:2 sets were not dear, and yet filled the upload and its burst: 73 ms | not visible on loopback | A slot is now dear from the cost at which 300,000 packets a second fill the upload. It was 150,000 |
| 2009.2108 | The same sets at 237,000 a second, beside honest blocks without parity: 2 blocks lost, and 0.5 s at the relay | one run on a busy machine: no block lost, but a p99 of 161 ms at the consumer, against 33 with parity and 11 with no liar | [in part](blocks-without-parity.md) |

The last is the rule's own premise failing. Slots that are cheaper than an honest one fit beside it only if 300,000 packets at the honest cost fit. A block without parity
costs a relay two fragments a packet, and its last, delayed packets each complete a set, which we take to be why it is dear at the ledger. Ranking slots within the honest price by their whole recent cost was not tried: by arithmetic, twelve small lying slots would then go ahead of one 40 MB block, and seed 85 would be back.

The first was reasoned out from the rule and shown on a real node before any draw had it. The shape 32:28 was added for it. A search finds only what its choices can express.

## A wrong guess

Two attacks showed ledger steps of 25 to 40 ms, and we suspected reads for proofs. The model was charging the unused end of a segment as bytes written.
