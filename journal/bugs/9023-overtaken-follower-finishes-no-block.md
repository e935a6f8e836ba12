# 9023: a follower that the trimming has overtaken finishes fewer blocks than a subscriber

Status: fixed

Found by a model testing the fix of bug 8001.

**How it showed.** A follower and a subscriber both read at half the chain's rate, until the trimming of a 12 s log reaches them. The subscriber then finishes about every other block. The follower begins each, and is told that it is `lost`, so it lacks 8 to 10 that the subscriber gets.
Both unbroken chains end at the same block, so a validator could use none of those.

**Cause.** The follower always began the very oldest block, which is the next to be trimmed.

**Fix.** After a loss to the trimming, it gets the head start that a subscriber gets on a full log. The blocks that begin there are put off and not dropped, so they still come if it catches up before they are trimmed.

**Measured.** Whole blocks out of 300 of 250 kB, in virtual time.

| Log and segment | Reads at | Could finish | Subscriber | Follower before | After |
| --- | --- | --- | --- | --- | --- |
| 16 MiB, 384 KiB | 20% | 60 | 32 | 15 | 45 |
| | 30% | 90 | 44 | 27 | 75 |
| | 50% | 150 | 102 | 118 | 138 |
| | 70% | 210 | 177 | 207 | 207 |
| 8 MiB, 512 KiB | 20% | 60 | 6 | 7 | 42 |
| | 30% | 90 | 12 | 29 | 68 |
| | 50% | 150 | 26 | 141 | 141 |
| | 70% | 210 | 158 | 188 | 202 |

Two more shapes of log gave the same order. So in virtual time the bug showed only at lower rates than on real nodes, where it was not tried again.

**What stays.** The two jump at different moments, so each gets some blocks that the other does not. A new call forgets the head start, which costs one more block.

**Test.** `a_follower_that_the_trimming_has_overtaken_finishes_as_many_blocks_as_a_subscriber`.
