# 380: a proof that is logged in an open slot behind the window never reaches peers

Status: fixed

**Found by** a model testing the core with storms of faults. It is of the kind of [60](060-block-without-its-proof.md).

**How it showed.** A member's disk was full for longer than the window, while a leader gave it part of a second version. It then logged `conflict` and `abandoned`. Its peers kept their `block` and never reported a conflict, in 9 of 12 runs.

**Cause.** A proof is pushed only in the window. Behind it, answers to polls named only the conflicts that no `Closed` had followed, and this slot closed just after its conflict. The peers had the block and saw no silence, so they asked nothing.

**Fix.** A slot's first conflict that abandons it stays in that list for as long as the log has it, whenever it was found. The list is longer for that, so a quarter of the answers name the newest proof, a quarter one of the newest 16, and the others any.

| Other option | Why not |
| --- | --- |
| Keep only a conflict that is found behind the window | On a full disk it can be found in the window and become durable long after. The records also don't say where the window was, so a replay could not repeat the choice. |
| Push every new proof, wherever its slot is | A push goes once, to four partners. |

**Test.** `a_proof_from_before_its_slot_closed_is_still_offered` fails without the fix.

**Cost.** Each slot with a conflict takes 17 bytes in each checkpoint, up to the 4,096 after which the list is [shelved](../shelves.md). The format is the same. A node that logged a proof under an earlier release does not list it, and compares one page when a peer names it.
