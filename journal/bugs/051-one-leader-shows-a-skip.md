# 51: one leader makes coming slots, or a lost range, pass as skipped

Status: fixed

Found by a model that checked a record of clients' requests, and by a model testing lying and slow peers.

## How it showed

A block that was sent 14 slots early made ten coming slots pass as skipped (`history_skips_coming_slots.py`). One member's 32 forks did so for a range that no log reached (`one_leader_hides_history_gap.py`).

## Cause

Any one block past an empty slot showed that it was skipped, and any 32 blocks ended the search for a missing block's ancestors.

## The fix

No slot from the tip on counts as skipped, by the tip at the call's start. Under it, a skip takes later blocks of two leaders, or of one that leads most of the nearby slots.
The 32 blocks count only if their leaders lead enough of the slots that they span: one over half, or several over a third. Otherwise the search goes on. [The design](../what-history-knows.md) has the options.

## Tests and runs

`no_slot_from_the_tip_on_counts_as_skipped` and `one_leaders_blocks_show_no_slot_as_skipped_unless_it_leads_most` fail with the planted faults `history-skips-coming-slots` and `one-leader-shows-a-skip`. Both scripts pass.

## Cost

A slot that was skipped just under the tip is a gap until a second leader has a block.
