# 56: History lacks one version of a split block

Status: fixed

Found by the simulator, in seeds 86102 and 87819 at 8faadc0. They passed on later code, and no cause was known.

## How it showed

Built at that commit, both seeds still fail with "History lacks" a split slot. In both traces a lying peer holds one version and an honest peer the other, and the liar's id sorts first.
The node asks the liar for its version. Some seconds later it names the slot as a gap twice, and has not asked the honest peer.

## Cause

A slot's versions share 5 s. The liar gave signed sets and no whole block, which spent them, so the next version gave way with no time at all. This was read from the traces and the code. The old commit was not patched to confirm it.
Later changes moved the timing of the two seeds, and left the cause.

## The fix

Once the slot's time is spent, a version still gets 1 s if one of its holders has not yet run out of time in the call. A prompt peer holds nothing up, and each liar can take that second once.

| Option | Verdict |
| --- | --- |
| 5 s for each holder | Ten liars would hold one slot for 50 s, where the contract allows 5. |
| All versions side by side | Fair, but each needs a file and memory of its own. Not built. |

A version that takes over a second still gives way to a gap with its id, as the contract allows, and fetch by id gives it.

## Tests and runs

`a_trickled_version_does_not_cost_the_one_that_a_prompt_peer_holds` fails with the planted fault `a-trickled-version-spends-anothers-time`. There is no script.

## Cost

Each further liar can add 1 s to a slot's 5 s, once in a call.
