# 4315: two starters that reach only each other are ready without the window

Status: open

Found by a model repeating the script of [4312](4312-ready-after-cut-beside-a-starter.md). In 1 of 20 runs on overloaded cores, the node had ended its catching up before the cut, 23 slots behind. The likely cause is that the holders missed its first polls.

**How it shows.** Two of five members start, and are cut off from the other three. One is ready with 0 of 12 blocks. 6c29d806 does the same.

**Cause.** A starter counts as holding nothing. Once every other peer has failed one poll, `CatchUp::judge` awaits nobody.

**Why it is open.** No fix was built. The two see just what they would if the whole cluster started and three members stayed down, and then they must become ready. A further wait would cover short faults, and delay each such start by as much.

**Test.** `ready_on_a_starters_word.py`.
