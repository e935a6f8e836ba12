# 2005: after a schedule is corrected, the old key's fragments accuse the leader

Status: fixed

Found by a model testing changes of the schedule.

**How it showed.** An RPC named the wrong key, and one fragment of that key came before `SetEpoch` corrected it. The node took, logged and forwarded the rest of that set, called the true block an `equivocation`, and lost it.

**Cause.** Only logged sets were checked again. An open set takes further fragments by their proofs alone, and nothing told the owner or the sequencer of the change.

**Fix.** Three rules:

- A worker shows the owner a new schedule before it uses it. The owner then forgets the sets and relay marks of each slot with another leader. Packets that waited are checked under the new one.
- The ledger does the same for the sequencer before it applies any report. What is not logged is forgotten, and a slot with logged sets is doubted, as at a start.
- Reports and fetched sets may already be on their way, so the ledger checks their signatures again in the slots that were admitted at the change.

**Tests.** `new_leaders.rs` of the ledger's tests, and `old_leader_after_correction.py`.

**Cost.** After a correction, one more signature check for each report, for up to two windows. Otherwise one look at the schedule for each batch.

**A wrong first plan.** The ledger was to tell the owner to forget. But the true block may come before that command, and would be dropped as a rival, or forgotten with the rest. So the owner hears it from the workers.
A slot can also be opened again under another root now, while a worker still has the old set. So a recovery, a shortcut and a search each compare roots when they end.
