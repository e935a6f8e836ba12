# 52: one false list costs a block that honest peers hold

Status: fixed

Found by a model testing lying and slow peers.

## How it showed

A liar listed the root of some other set of the slot's leader, and gave that set after 5.2 s. The true block then gave way to a gap unasked (`false_list_causes_gap.py`).

## Cause

Any set with the asked root and the leader's signature made its sender a giver. So the false id passed for a signed version, and spent the slot's 5 s.

## The fix

Sets that show the id to be no block's earn nothing (`Draft::add`). Late blocks take their credit from the same count. A far link's child no longer shares a slot's 5 s.

## Tests and runs

`a_signed_set_of_another_block_spends_no_time_of_the_true_one` fails with the planted fault `any-signed-set-is-progress`. The script passes.

## Cost

None.

## What failed

The first test passed without the fix. Its true block was small, and so came ahead of its turn while the liar was asked.
