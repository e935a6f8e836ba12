# 120: two nodes that start together with one key both step down

Status: fixed

Found by a model that tested suspicions from reading the code.

## How it showed

Two nodes with one member's key started together, neither at the listed address. In 2 of about 90 tries both said `spare` for good.

## Cause

The vote was split, so neither won. Each then found the other, which was only joining too, and gave way to it.

## Fix

The [rank](../the-rank-of-a-node.md) had ended this before it was reported. A node gives way only to a higher rank, and two that are joining are not ordered.
The one with the higher instance number ignores the other's votes, so a split vote still elects one.

Against a node of 0.5.0, which can't say that it is only joining, the old rule and its race remain.

## Test

`of_two_nodes_that_start_together_one_becomes_the_member`, on 100 seeds. It was seen to fail with the old rule put back.

The tester's script passed 40 tries with three members, and 40 with five that were paused meanwhile. At the old rate, 80 tries would also pass by luck about one time in six.

## Cost

None beyond the rank's.
