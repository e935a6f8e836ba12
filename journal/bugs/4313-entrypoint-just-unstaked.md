# 4313: a wiped only member does not join in the epoch after its entrypoint lost its stake

Status: fixed

Found by a model testing the fix of [3208](3208-unstaked-entrypoint-blocks-start.md).

**How it showed.** The node named itself, and still said "none of its members has stake".

**Cause.** The entrypoint looked for other keys in all its epochs. The previous one named the entrypoint itself.

**Fix.** It looks only at the present epoch and later ones. That is safe only with the fix of [4311](4311-stale-entrypoint-lets-join-alone.md): the page keeps the entrypoint's record, so a caller that has the previous epoch too still takes it as a peer.

**Tests.** The last case of `a_wiped_node_joins_beside_a_retired_one_only_as_the_first_and_if_both_know_no_other_key`, and `entrypoint_just_unstaked.py`.

**Cost.** None.
