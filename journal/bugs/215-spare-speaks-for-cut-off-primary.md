# 215: a spare that is cut off with its primary passes over its peers' blocks

Status: fixed

**Found by** a model checking a record of clients' requests.

**How it showed.** A primary and its spare lost their uplink. The spare's History left out the other members' ten blocks and ended well, and its fetch said `not_found`.

**Cause.** Any listing from the primary counted as contact with the cluster.

**Fix.** While a spare is not ready because of its primary, it passes over no slot, names no gap and says no `not_found`. It gives `catching_up`. That works with a primary of 0.5.0 too.

**Test.** `a_spare_whose_primary_is_cut_off_gives_its_blocks_and_passes_over_nothing`, seen to fail with its planted fault. `spare_history_cut_off.py` passes.

**What is left.** A spare asks only its primary, and learns of a cut only when its own status says so. Until then it answers from what the primary holds, as it does at any other time.
