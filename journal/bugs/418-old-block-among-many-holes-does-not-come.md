# 418: an old block among many holes sometimes does not come

Status: fixed

**Found by** a model that ran the script of [bug 21](021-many-holes-end-search.md) again, on real processes of 4d727de.

**How it showed.** A node with 66,000 holes in its log restarted on busy cores, a second after a live consumer had called. Only its peer held a block of the oldest hole. The consumer did not have that block 60 s later, though History gave it.
With three copies of the script on two cores, 0.6.0 did so in 8 of 9 runs.

**Wrong guess.** A run got the block within 3 s or never, which suggested a request that failed and was not repeated. But in the three failed runs that were looked into, `keelway slot` showed the block in the log, right after the restart. The consumer had no event at all.

**Cause.** A live start puts all of the log's holes in the cursor, and then fills in all but 96. It filled them one by one, and each moved the whole list. The node stopped before that was done, so the consumer had no cursor. Its next call was a new live start, which came after the block.

**Fix.** `SlotSet::insert_runs` fills them in one pass. The list of slots that lack a block at a start had the same fault.

| With 66,000 holes, three calls each | Until the first event | The node's CPU time |
| --- | --- | --- |
| 0.6.0 | 1.8 to 2.1 s | 1.6 to 3.1 s |
| In one pass | 0.16 to 0.21 s | 0.17 to 0.24 s |

**Test.** `millions_of_holes_are_forgotten_in_one_pass` takes about a second. Without the fix it was stopped after a minute.

**What stays.** A live start is fixed by its first batch. If the node stops before it has sent that, the consumer starts when its next call is answered.
