# 418: an old block among many holes sometimes does not come

Status: open

**Found by** a model that ran the script of [bug 21](021-many-holes-end-search.md) again, on real processes of 4d727de.

**Trigger.** A node with 66,000 holes in its log restarts on busy cores, and only its peer holds a block of the oldest hole.

**How it showed.** The block had not come 60 s later, though History gave it.

| Build | Faults on busy cores | With free cores |
| --- | --- | --- |
| 4d727de | 2 of 3 runs | 0 of 1 |
| b532365 | 0 of 2 | 0 of 1 |

**Cause.** Not traced, and no fix was tried. A run either gets the block within 3 s or not at all, which suggests a first request that fails and is not repeated. These runs are too few to say whether a fix since b532365 caused it.

**Test.** `many_holes_end_search.py`, in testing/known-issues/scripts. CI runs it and expects it to fail, though an idle machine may not show it.
