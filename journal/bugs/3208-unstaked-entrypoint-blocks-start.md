# 3208: a wiped only member does not join beside an unstaked entrypoint

Status: open

Found by a model testing the fix of [3205](3205-joins-with-old-stakes.md).

**Trigger.** A cluster's only member is wiped, and its `entrypoint` also names a running node without stake. It does not join until it names only itself.

**Cause.** A page of records that holds only strangers no longer counts as joining. That stays, since the node was otherwise ready without its blocks.

**Meanwhile.** Name only the node itself as its entrypoint.

**Test.** `unstaked_entrypoint_blocks_start.py`.
