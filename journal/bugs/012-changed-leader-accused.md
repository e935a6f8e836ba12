# 12: after a restart that corrects a slot's leader, the node accuses the true leader and serves the stranger's block
Status: fixed

**Found by** a model testing the operator's tools.

**How it showed.** The schedule named a wrong key for a slot, and that key signed sets. The operator mended the file and restarted. The true leader's block then gave `equivocation`, `chain` and `parent`,
with proofs that `keelway proof verify` rejects. The slot was abandoned for `conflict`, so the true block never came, and History gave the stranger's.

**Cause.** A start restored the logged claims with no regard to who had signed them, and held the new leader's sets against them. All readers of the log trusted it in the same way.
Reading showed three more routes to a false accusation: a late block held against a closed slot's sets, `parent_root` against the honest child of a closed slot, and a peer's rival version.

**Fix.** A set is served or compared only under the leader that its slot has now. [journal/whose-sets.md](../whose-sets.md) has the options.

- `ledger::Signers` checks the signature of a record that is older than the schedule in force. The archive, subscriptions, the check of a late block and the sequencer's witnesses all ask it.
- A start checks the first logged set of each tracked slot. If that fails, and the present leader then signs something for the slot, the node logs `abandoned` with the reason `diverged`, which voids the slot's earlier records for every reader.
  The slot goes on collecting, and the true block comes as `late`, also on a lone node.
- If the slot's schedule comes only after the start, the same check runs before its first conflict of each kind. The slot is then closed, and its block comes from a peer.

A consumer that was given the stranger's whole block gets a second ending, `abandoned` after `block`. I see no other truthful way to tell it to discard that block, and `late` must follow an `abandoned`.

**What is left.** A slot that was closed with the stranger's whole block gets no `late`, since nothing reads it at a start. Its sets are refused, and fetch and History get the true block from peers.
A `late` event that names a stranger's block is still replayed, though its bytes are refused. A consumer that had the true block from another node, and comes to this log before the `diverged` event, gets `abandoned` and `late` for it too.

**Wrong guesses.** I first remembered refusals by slot alone. A consumer that read the void ranges would then have hidden the true block from listings after a second restart, so a refusal now has a position.
I also took the manual to mean that a reload can change the leader of any expired slot. It keeps 65,536 slots behind the window, so the test restarts instead.

**Tests.** In `crates/node/tests/running/signers.rs`: `a_corrected_leader_is_not_accused_and_its_block_replaces_the_strangers` and `a_closed_slot_of_another_leader_is_neither_served_nor_held_against_its_child`.
I saw both fail with the checks switched off. No test covers a schedule that comes after the start, or a late block held against a stranger's closed slot.

**Script.** `changed_leader_accused.py`, with `sets=1` and `sets=3`: passed 3 of 3 times.

**Cost.** The log's format is now 3, for the new reason and a list of such slots in each checkpoint. A start reads one set and checks one signature for each tracked slot.
Each set that was logged before the last start or reload costs one signature check when it is read. Each live range costs two uncontended locks.

## The first fix lost honest blocks

**Found by** a model testing that fix. A node delivered 20 blocks, and was started once with a wrong schedule and then with the right one. All 20 were void for good, on three nodes as on one. 0.5.0 serves them.

**Cause.** The start logged `diverged` on the schedule's word alone. The fix had assumed that the newer schedule is the right one.

**Fix.** The start only notes the slot as doubted, in memory, and does not tell the owner of its sets. The first claim or set that the present leader signed for the slot logs `diverged`, before it is filed.
An honest leader signs nothing for a slot that is not its own, so a wrong schedule only hides blocks while it is in force.
The other proposal was to keep a void slot's sets in every index. That would have changed each reader, and consumers would still have been told to discard good blocks.

**Test.** `a_start_with_a_wrong_schedule_voids_no_block`, beside the others. I saw it fail with the start voiding at once, as before. The script that showed the loss passes on one node and on three.

**Cost.** One look into a set, nearly always empty, for each claim and each recovered set.

## The void was then taken out

It left bugs [160](160-strangers-whole-block-gets-no-late.md) and [161](161-wrong-leader-voids-block.md), and its `abandoned` after `block` broke the contract. [One rule](../whose-sets.md#one-rule-for-a-changed-leader) has replaced it.
The first test above now asks for `late` with `maybe_had` after a `block`, and for no second ending.
