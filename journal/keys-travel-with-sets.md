# What was checked under a key carries that key

## The problem

A schedule can be corrected while a node runs. The owner, the ledger and the log's readers each kept the schedule that they had last seen, and compared it with the present one to find the slots that had changed hands.
That is right only for a reader that sees every schedule. A ledger that waits for the disk does not. It saw "no leader, then the true one" where there had been "none, a wrong one, the true one", and logged the wrong key's block ([12101](bugs/12101-slow-write-hides-a-correction.md)).
Bugs 2005, 4001 and 4002 were earlier patches to the same design.

## The rule

`Authentic`, `PartialSet`, `SignedSet`, each report and each `Relayed` name the key that they were checked under. So does each slot at the owner and in the sequencer. Whoever takes one compares that key with the slot's leader at that moment.

| Where | What is compared |
| --- | --- |
| the owner | each set that opens a slot or comes whole, and the sequencer's commands, which can wait too |
| the ledger | each report and each fetched set. Proofs and old fragments are rare and can span two slots, so their signatures are checked again |
| readers of the log | nothing, if the ledger logged the record under the very schedule that is in force. Otherwise the signature |
| the relay | each fragment as it leaves the queue, for members, `forward-to` and observers, and each that a leader sends again |
| `SubmitFragments` | nothing itself. It answers only after a pass during which the schedule stayed the same |

A slot that has dropped out of the schedule stays with the key that began it.

## Options

| Option | Verdict |
| --- | --- |
| Raise a mark wherever the schedule is changed, and check every signature below it | Not tried. It would mend 12101, but not 11054, and one correction far ahead would make the ledger check each set again until the tip passes it |
| Number the schedules, and stamp each set with the number | Not tried. Each new epoch would make all waiting sets doubtful, and every reader would need old schedules |
| Carry the key | Chosen. `LeaderChanges` and the ledger's second signature check are gone |

## Cost

32 bytes in each incomplete set, report, tracked slot and fragment that waits for the relay, and one more allocation for each report. The ledger compares one key for each report, and the relay one for each fragment, with a look-up for each slot of a round. Nothing was timed.

## What failed

The key was first put in `Witnessed`, which the sequencer keeps for each incomplete set. That made the sets' memory a tenth larger for nothing, so it moved to the reports.
Those were then large enough that a liar's drops took an honest slot's room in `a_liars_drops_that_wait_for_the_log_keep_no_small_honest_set_from_being_recovered`, which had had five sets to spare. Their large parts are now boxed, so a drop takes less than before.
A first version of two tests passed on the old code, since they counted sets and events, and the wrong key's block has as many as the true one. They now compare roots.
