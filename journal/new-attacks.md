# New attacks on the redesigned core

## The problem

The fair queue, the rows and the one queue of unverified packets were tested by those who wrote them, against six known inputs and a seeded search over one
slot. This is a reading of the same code by someone else, for what that search can't draw: work that is saved up and set off at once, several slots or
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

## Open

Found by reading, and not measured.

| Input | Harm |
| --- | --- |
| A listed peer answers repair with first fragments of its own leader's sets | repair is exempt from the shares of memory, so honest incomplete sets can be dropped young until the peer is replaced, after 2 s. Turning such answers away would blame honest peers |
| Several slots each fill their share, one after another | shares of memory are averages at the time, so their sum can pass the limit. A set that is 100 ms late is lost only if all of the memory is refilled in that time, which full load can do under about 40 MiB |
| A liar next to the tip releases a backlog | it can use up the tip's burst, and an honest backlog then gets half of the rate: about 45 ms for 10 MB |
| Two leaders sign ahead of a silent host | live slots lose the tip's weight, and are repaired as old ones are |
| Saved-up sets without parity | their searches never fail, so they go before an honest slot's that has, until their slot is out of room |
| Bad proofs under a real set's signature | up to 8 nodes are hashed under the owner's lock, and are never shed |
| A liar names a skipped slot as its parent | the gap takes in every skipped slot down to a run of 32 seen ones |
| A member moves again and again with a rising takeover | each move copies the peer list, and only the limit on handshakes paces it |

Also read, and passed to the parts concerned: a flood that keeps the reports' queue a quarter full stopped all repair; each probe was answered on a worker with no
limit; a junk permit voided the real one for its run; a relay that withholds could make a substitute take the leader's second copy for a duplicate; and echoes were not authenticated.

## Lines

The unused settings of a pipeline, the end-of-batch report, a second way to check a list of fragments and an optional relay that was always there came to about 100 lines.
That leaves `reassembly`, `ledger` and `node` some 900 above version 0.2.0. A search for public functions without a caller found nothing more to delete.
