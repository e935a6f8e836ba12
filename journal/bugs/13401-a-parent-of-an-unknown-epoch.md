# 13401: a wiped leader waits for a parent of an epoch that it lacks, and does not say so

Status: fixed

A model testing [the new rule](../evidence.md) found it. That rule caused it, where the node had begun a second chain before.

**How it showed.** The chain's newest block was in an earlier epoch than the host gave. `submit --next` said for ever that the node was still getting that block.

**Cause.** No block can be checked without its leader's key, and that refusal passed for any other.

**Fix.** `MayLead` names the slot and asks for its epoch. The node still waits for that, since an unchecked parent is only its peers' word. `status` does not show the cause.

**Test.** `an_empty_log_builds_on_its_peers_old_block_once_that_is_checked`.
