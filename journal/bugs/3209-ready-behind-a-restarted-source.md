# 3209: a spare or observer gives up on a source that restarts

Status: open

Found by a model testing the fix of [3203](3203-caught-up-with-unready-source.md).

**Trigger.** While a spare or observer catches up, its source restarts and stays unready for over 30 s. It says that it is ready without all blocks of its window.

**Cause, by reading.** `CatchUp::judge` gives up after 30 s on a peer that has answered and then gives nothing, also if that is the node's only source.

**A fix to try.** Let that wait not run while the source says that it is catching up.

**Test.** `source_restarts_meanwhile.py cut=36`.
