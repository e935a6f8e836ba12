# 10500: three timed scripts of fixed bugs fail on a slower machine

Status: open

Found by running `.ci/run timed_bugs` on the release's code, on a Xeon VM. Five of its 66 scripts failed. Those of bugs 10182 and 8103 then passed by themselves, in three and two runs. The other three were run in turn with ac700273, or side by side with it:

| Script | Failed on ac700273 | Failed on 0.8.0 | How |
| --- | --- | --- | --- |
| `shuffled_blocks_lost.py spin=4 k=8` (bug 540) | 1 of 11 | 4 of 11 | Up to five blocks of twelve are lost. Runs that pass are often seconds late, on both builds |
| `peak_load_beside_liars.py cores=1 sets=600 lies=40000 bogus=15000` (bug 821) | 1 of 3 | 2 of 3 | The sockets overflow |
| `live_blocks_wait_behind_backlog.py` (bug 89) | not run there | 2 of 2 | New blocks are 5 to 10 s late for the first 10 s after the node is ready. The second run was cut short, and showed only the subscriber |

**Cause.** Not traced. The first two leave the node barely enough CPU, as [bug 932](../../docs/known-issues.md#lost-blocks) does. These runs are too few to rule out a regression.

**Tried.** With four copies of the first script at once, on builds without LTO, 6 of 7 runs failed. So did 7 of 7 without the rarer turns of [least-memory.md](../least-memory.md), and 6 of 6 without its shares of memory too. So those changes are not the cause.

**Test.** The three scripts stay among the timed ones of their bugs.
