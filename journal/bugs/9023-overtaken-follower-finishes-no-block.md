# 9023: a follower that the trimming has overtaken finishes fewer blocks than a subscriber

Status: open

Found by a model testing the fix of bug 8001.

**How it shows.** A follower and a subscriber both read at half the chain's rate, until the trimming of a 12 s log reaches them. The subscriber then finishes about every other block. The follower begins each, and is told that it is `lost`, so it lacks 8 to 10 that the subscriber gets.
Both unbroken chains end at the same block, so a validator could use none of those.

**Cause, by reading.** The follower always begins the very oldest block, which is the next to be trimmed.

**A fix left to try.** After a loss to the trimming, give it the head start that a subscriber gets on a full log.
