# A second reading of the tests that changed after 0.4.0

Every line that was removed from a test, from the simulator, `audit/`, `fuzz/` or `planted/` was read against its replacement, by a model that had written neither.
Renames and changed signatures are not listed. No planted fault was removed. Each one's text was checked against its file, and each named test exists.

## Made strict again

| Check | What was lost | Now |
| --- | --- | --- |
| The simulator's `check_none_open` | Any slot that had ended could stay open, for any consumer | Only for a fill, and only if no honest node keeps the block. Seed 1414's case can't be closed: a slot ends once |
| `the_first_hole_under_a_slot_is_found_without_walking_the_history` | It was removed with the function | Back, on `Ancestry`. It can't count steps there, so an eager walk shows as a hang |
| The `repair` fuzz target | It no longer checked which slots are fetched whole | They must be lacking. Slots that have not ended now qualify, by design |
| The driver in `client/tests/fill.rs` | It began each story with a new fill in place of a bare cursor, which hid that such a cursor had got worse | The product is fixed for plain consumers, with a test of its own |
| `late_blocks_past_the_budget_are_left_to_history...` | Unchanged, and failing: small blocks side by side ignored the budget | The product is fixed |

## As strict as before, or stricter

| Check | Why |
| --- | --- |
| `tests/claims` against the outside `peer_claims.rs` | Compared statement by statement. All 28 tests are there, with the same limits, delays and sizes. Two assertions are stricter. The boasters' pages now start at the slot asked for: the old ones are refused as not leading on, so the new ones stay partners, which is harder |
| `a_block_that_can_not_be_kept_on_the_disk_is_refused_for_now` | The path can no longer be swapped under a node, so a full disk causes the same refusal. Same assertions |
| `wiretap.rs` | What is owed is the same window as before: only the poll reaches lower. Unscheduled slots and false ids can't be fetched, and occur only in new kinds of seed |
| The probe's retry, `outlast_echoes` for liars, a liar's invalid reply | The retry is the contract's own, and only while no other honest node is ready. The others apply only to the new liars |
| `outlast_catching_up` | Stricter: few liars can no longer extend the wait with their own blocks |
| The four pipeline tests of gaps, and the simulator's "never ended" | The contract changed: an ended slot goes on collecting. Ranges are still forbidden, now after a gap too |
| `peers/tests/fetch.rs` | The case without a leader can't be written any more. A wrong leader took its place |
| `peers/tests/late.rs`, ten fetches and no cancel | The contract now lets a slow peer finish. The bound on fetches moved to `trickling_peers_make_way_for_a_slow_honest_one` |
| `shares`, `pace`, `memory`, `room`, the full-disk test | One pool replaced two limits. Floods grew with the limits, and the assertions are the same |
| The relay's priority test | The contract now forbids starving a slot. It pins the share from both sides |
| The search's test for `2009.2108` | The old bound, 50 ms for fragments that the leader sent, still holds as `SentRelayDelayMs` |

## Looser, and left so

| Check | By how much | Why it stays |
| --- | --- | --- |
| `saved_up`: bytes of reports | 6 MiB of a queue of 8, to 30 MiB of a pool of 100 | A sync of 1 s must fit. The liar's sets are 40 MB, so it still tells whether they take turns |
| One fragment's heap | 1,500 to 1,600 bytes | The bound for each further fragment is unchanged |
| The search's memory meter | Fragments' pages are taken from the node's own accounts | The allocator never sees them. Tests of real processes' resident size are now the only outside check |
| The search's `OwnWaitMs` | Twice a block's wait for itself is taken off its delay, for shapes other than 32:32. That includes two kinds of block that 0.4.0 drew and held to 50 ms in full | No order can shorten that wait. But the factor of two is a judgement, and the wait itself has no bound |
| The search's `SmallSetDelayMs` | No bound for sets of four data fragments or fewer | They were not drawn before, and must still lose no block |
| `2009.2108` | It asserts that rebuilt parity is late | It is a known miss of the new bound, and docs/internals/worst-cases.md says so |

## Checks that this reading changed

[A third reading](#a-reading-of-the-last-changes) judges them.

- A gap may name a slot that the consumer's first log had ended early, also after a rollback (seed 742). The same gap passed before the rollback, and the slot's block comes as `late`.
- A log begins at the tip of its first run that took a step. A paused node that was stopped at once had never seen a tip (13262).
- A node may go on catching up while blocks that honest members led are coming, even from a liar who alone holds them (43335). It can't be told from a slow honest holder. 0.4.0's check allowed that for any block.
- The calm's blocks may come as `late` whenever honest nodes were held up in catching up. That exemption used to guess from the cluster's size (25131).

## Two places where the contract asks for too much

**A gap that names a delivered slot.** A cursor of bounded size can't tell apart all the histories of its consumer. So two consumers share one, of whom only one had some old block.
When a new log lacks that block and a child names it, one is owed an ending and the other must not get one. The node gives the gap, since a silent hole is the worse fault.

**History's 5 s.** "Held the call up" can't include the transfer of a slot's first version: blocks come oldest first, so none is known to be a parent at its turn, and every large or distant block would become a gap.
The code gives the first version 32 kbit/s, and all others 5 s together. The contract's sentence should say so.

## A reading of the last changes

Another model read these against the contract. It had written none of them, and ran nothing.

### One covers a miss

**Seed 43335.** The contract says that liars under a third can't keep a node unready "with blocks that only they offer", whoever led those blocks. So the old check was right by its letter.
`may_be_a_lie` counts the leader with the holders. With one liar among four to six members, an honest member's block is therefore never in doubt, and each set that the liar trickles renews the wait of 30 s.
The contract also has a node wait for what three peers held, and lets a slow peer finish. A node can't tell the two cases apart, so it can't keep both rules. No answer is wrong, and the wait ends with the block.
The check stays, and docs/guarantees.md now states the limit. The check is also wider than the product needs: a set of an honest member that any node logs renews it, in a cluster of any size.

### The others

| Check | Verdict |
| --- | --- |
| Seed 742 | The old check was wrong. It excused slots that a leader had ended early only until the log changed. The new one adds just the run of such slots at the consumer's start. |
| Seed 13262 | The old check was wrong. A run that never took a step has read no tip. Every other run still fixes where the log begins. |
| Seed 25131 | Within the contract, which lets liars make a block `late`. It still needs a liar in the cluster, and lost blocks are checked as before. |
| The audit's `conflicts` | The old check was wrong: section 3 defines `parent_root` by a parent that is complete here. A parent that is wrongly missing still fails `complete`. docs/internals/cluster.md now has the exception to "proofs included". |
| Four bounds on events in `pace.rs` | As strict, in a consumer's time. With their 50 open slots an event's charge fell by 2.08 times, and three bounds rose by 2.08, 2.08 and 1.44. With none open it fell by 1.43, and that bound rose by 1.32. |
| The search's cost of an event | Supported: 5 µs and 1.5 ns a byte of cursor, where [3.4 to 4.2 µs and 0.9 ns](durable-to-consumer.md) were measured. But 6.6 µs fell by a quarter, and the measured cost by a tenth. The product's charge moved with it, so only runs of real consumers check either. cbcec09 only adds a case. |
| The scattered backlog | Its rate bounds hold, and a busy disk is a new case. Looser than needed: all four cases get 3 s to finish, and the three old ones had 0.5 s. Nothing else bounds the scattered case from below. |
| `overlap.rs` | Only the calls changed. It still asserts that commits overlapped and were trimmed in flight, and has one more case. |
| The log's read buffers | The product now keeps one huge page on purpose. The test pins both sides: that page stays, and further ones go. |
| `large_late_blocks_come_one_at_a_time…` | The contract does not ask for one at a time. The order of leaders is asserted as before for large blocks, and a new test bounds small ones side by side. The order among small ones is no longer asserted here. |
| The cursor's random bodies | The same bytes, now decoded from the text. The assertions are the same. |
| `doctor`'s sysctl | Stricter: the other limit must be left alone, and the file must sort before Agave's. |
| `stall.rs` and `packets.rs` in 772614c | The same numbers of packets, worked out from the total buffer, since the count of sockets now varies. |
| `a_set_whose_data_comes_slowly_costs_two_claims` | Stricter. It takes the reports after each fragment, which it must do now that a claim is made when it is taken. |
| c3fb6cc | It changes no test. |

## Two last changes to the simulator's checks

Each was read by someone who had not written it.

| Change | Reading |
| --- | --- |
| 067c68d: a peer that restarts between two answers holds nothing | As strict. The spec counts a peer that says "catching up" as holding nothing. |
| c028831: a block that is in the log at a start counts as a later block from that start | As strict. The node does hold that descendant, a whole window must still pass in this run, and the slot must still be past. |
