# The log trims whoever is reading

## The problem

Up to 0.7.0, a node remembered where each subscriber would read on, and for 30 s after a start fetched nothing that would trim such a place.
Live blocks can't be held back and the log has a limit, so something else had to give. The node served before it had caught up ([3805](bugs/3805-subscribers-served-before-catching-up.md)),
gave blocks that were not durable ([3044](bugs/3044-ancestors-without-room-are-not-logged.md)), or waited 30 s for a `tail` that had been run once ([994](bugs/994-absent-subscriber-delays-catching-up.md)).
A model's review counted 31 bugs in this code, of which 9 came from a fix. Each of those files proves that no design keeps all the promises, and each proof begins with the sparing of places.

## The decision

That promise is withdrawn. A subscriber that the trim passes gets `too_old`, which is true and has a remedy: History or a fill. A wrong "caught up" or "durable" has none.

The places, their two files, the names in cursors, four waits in repair and the early opening of the API are gone. A cursor's name is still parsed.

The half of the log for each outage stays. So does the rule that takes the next half once consumers have kept up, since it only ever adds blocks.

## The bound on ancestors

Without a bound, a follower's ancestors overwrite the whole log ([4203](bugs/4203-ancestors-overwrite-the-log.md)).

| Option | Verdict |
| --- | --- |
| Charge them to the outage's half | Repair has used that up. After 28 missed blocks in a log of 37, the other 10 would come unlogged ([4202](bugs/4202-ancestor-past-the-fill-is-not-logged.md)). |
| Spare what was logged in the last 30 s | It needs a timer and a task, and after 30 s the ancestors push out newer blocks all the same. |
| Log one if that trims only older slots | Chosen. It needs no state: the checkpoint of the first segment that would be left says which slots would be gone. Ancestors are found newest first, so they can't push each other out either. |

A block that fails this test would be the oldest slot in a full log, so it counts as trimmed.

## What is left

A remote reader's ancestors still come unlogged, and are marked so. To log them would let a token that may only read choose a slot's version.
