# New attacks on the redesigned core

## The problem

The fair queue, the rows and the one queue of unverified packets were tested by those who wrote them, against six known inputs and a seeded search over one
slot. This is a reading of the same code by a model that had not written it, for what that search can't draw: work that is saved up and set off at once, several slots or
leaders acting together, and honest sets that arrive slowly. Each finding was first a failing test in `crates/ledger/tests/pipeline`, on a simulated disk and clock.
None has a lie in the testnet yet, so their cost in latency on a running node was not measured.

## Found and fixed, worst first

| Input | Before | Fix |
| --- | --- | --- |
| The host is silent for 13 minutes, and two leaders sign the far end of the stretched window | the tip followed them, and live slots were refused for good, whether the chain had halted or ran on | nothing expires or becomes a gap until it is a window behind a stretch that most leaders have signed |
| 200 sets of 67:1, each one fragment short, and then the 200 fragments | 12.8 MB of reports in a queue of 8 MiB, which leaves the tip no room. 256 such sets were all recovered before the next read | every recovery waits for its slot's turn and room |
| The same without parity | a search that succeeded counted as one leaf, and paused only once the whole queue was full | the same room, and it counts for all of its leaves |
| Forged groups of 8 on a saturated node, while each honest set takes 160 ms to arrive | 20 of 20 sets lost, and 2 with groups of 4. None with single forgeries | a group that is turned away keeps its count of positions |
| Replays of one fragment of each of 30 rival versions, in a flood | each passed its check and went to the front again. No honest range was delivered | only a packet that was accepted gives its siblings the lead |
| 200 sets opened with one fragment and then filled, with 14 MiB for incomplete sets | honest sets were dropped at age 0, since a share was checked only at opening | the share holds for every fragment |
| 55 slots keep those 14 MiB short | the tip had 1/16, and got through 36 of 65 sets that were on their way together | the tip has a quarter |
| A late first set, with one fragment of each of 200 other sets | 12.6 MB released at once, past the backlog's rate: any news of a set released one more | a set releases only itself |
| A rival of a finished set, in a slot that is over its share of memory | turned away unchecked, so no conflict | it needs no memory, and is checked |

## Choices

**The silent host.** "Two leaders have signed that far" is a guard against one liar, but the promise is for a third of the slots. Counting the 56th newest slot
fails too, since a stretched window holds any number of a liar's slots. So the measure is density: the end of the newest 150 slots of which over half were seen. A third
of the leaders can push that at most 112 slots ahead, which is less than a window. The tip itself still follows two leaders, because after an outage density takes 30 s to return. These were reasoned about, not built.

**Recoveries.** Only sets with m above 2k used to take turns, on the ground that the others are paid for by their packets. They are, but not at the same time. Now
all take turns, and a step recovers 256 leaves and 2 for each fragment that it accepted, so a 32:32 set whose fragments came together still finishes in its step. The host's sets always do.

On a busy machine, three alternating 6 s runs of a lone node at full load completed every block, with a delivery p99 of 98, 4.0 and 111 ms before these fixes, and 111, 4.6 and 62 ms after.
Three earlier runs after the fixes, one honest and two with floods, lost 8 to 20 of their blocks. In the honest one all 32 cores were taken and packets were dropped at the socket. They had no run to compare with.

Charging a search that succeeds to its slot's budget was built and taken out: beside ten slots of withheld tails, an honest block without parity got 5 of its 20 sets in time.

**Turned-away groups.** Evicting the lowest rank first would let pairs push out each honest set's first packet. Keeping the count costs one table of 7,168 entries, and keeps
the rule that a forger spends as many packets on a check as the set that it overtakes.

## What held

By reading, unless a test is named.

| Tried | Why it holds |
| --- | --- |
| forged groups of 1, 2, 12 and 32 beside slow sets | no set was lost, before the fix either (`sets_that_come_from_far_apart_outlast_forged_groups_of_any_size`) |
| a liar signs an honest root, to have one root under two names | each leaf holds its slot, so the liar has no fragment under that root |
| panics from signed input: set indices, parity ranges, parent offsets, a slot closed during a recovery | parsing bounds the first three, and the verdict allows for a missing row |
| a liar moves a window that follows the clock or a live host | the lowest and highest possible tip are then one slot |
| parents 65,535 slots back, to fill the list of ancestors | those under the floor are never due, and are let go first |
| replays that use up an honest slot's openings | only a dropped set is opened again |
| a peer names another's address in a greeting | the key must be proved there |
| forged answers to probes | they lack the keyed tag |

## Found by reading, and run later

The first six were run at a real node on four cores of a busy machine, unless a test is named. The figures are honest p99s in ms. [Cost for each recent packet](cost-per-packet.md) has the mechanism.

| Input | Before | After |
| --- | --- | --- |
| A listed peer answers repair with first fragments of its own leader's sets | repair had no share of memory, and pushed out a young honest set (`slots_that_open_sets_in_turn_push_out_no_young_set_even_by_repair`) | while memory is short, a slot opens sets only if its packets pay for what it holds. An honest peer's whole sets do |
| 38 slots fill their shares of memory in turn, near the least limit, while one honest set in 20 is 100 ms late | 5 blocks of 8 | 8 of 8 at 14, by the same rule |
| A liar next to the tip releases 63 MB, beside honest backlogs of 10 MB | 81 | 25 and 31, against 19 with no liar |
| Two leaders sign ahead of a silent host | live slots lost the tip's weight | the tip has no weight. The nearest input that was run, blocks 10 s behind the tip beside a flood, gave 8 of 8 at 46 |
| 1,200 saved-up sets without parity are completed at once, beside honest blocks without parity | 28 | 16 and 18; it needed no fix |
| 300,000 bad proofs a second under a real set's signature, beside 200,000 honest packets | 32 on the release, but 0 to 2 blocks of 8 on later builds without LTO: the proofs were hashed under the owner's lock | 8 of 8 at 14. After one bad proof, a set's packets are hashed up to the root without the lock |
| A liar with a third of the slots names a skipped slot as its parent in each turn | the gap takes in skipped slots, which the contract allows | 52 blocks of 52 at 10, with or without a fill, against 32 and 35 with true parents. It needed no fix |
| A member moves again and again with a rising takeover | 30 of 30 at 6 and 28, but blocks that came by repair took 280 and 276, against 79 and 77 | 30 of 30 at 6 and 6, and 86 and 53 by repair, against 84. See below |

The last two ran on three real members that shared eight cores, while the machine's load was 19 to 46. The false parents had 6 MB blocks, a window of 10 s and a fourth member that never answered.
The moves had 3 MB blocks, a list of 2,500, and a listed mock that named a new port as fast as it could. A move that held reset the limit on checks, so the node followed 3,200 moves in 12 s.
At 3.5 ms each they took the whole thread that repairs. The guess that the list's fingerprint was the cost was wrong: making it only once changed little. A node now checks at most 16 of a member's claims in 2 s, and followed 93.
The mock's handshakes still take half of that thread. A third run before the fix, at a load of 54, gave 60 and 375. Many members that move at once were not tried.

Also read, and passed to the parts concerned: a flood that keeps the reports' queue a quarter full stopped all repair; each probe was answered on a worker with no
limit; a junk permit voided the real one for its run; a relay that withholds could make a substitute take the leader's second copy for a duplicate; and echoes were not authenticated.

## Lines

The unused settings of a pipeline, the end-of-batch report, a second way to check a list of fragments and an optional relay that was always there came to about 100 lines.
That leaves `reassembly`, `ledger` and `node` some 900 above version 0.2.0. A search for public functions without a caller found nothing more to delete.
