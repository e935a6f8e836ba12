# One timer for each slot, and blocks that come late

## The problem

In 0.3.0 a `gap` or an `expired` was final, so a node tried to give up only when no peer had the block. It can't know that: a dead peer, a slow one and one that is cut off look the same.
Fault runs on 0.3.0 gave no wrong byte, but lost blocks that live peers held, each time through another wait that had run out. [The earlier entry](outages-and-gaps.md) lists the waits that were added one by one.

Now an ending only tells consumers to stop waiting. The node goes on looking, and a block that turns up is logged whole and announced by `late`.

## The timer

| Option | Outcome |
| --- | --- |
| A bound on slot numbers that trails the tip by 60 s, as in 0.3.0 | It needed a history of tips and a second bound for ancestors. It also gave a slot that was fetched from long ago no time at all |
| One timer from when a slot is first seen or first owed | Built first. The simulator saw slots expire inside the window, and a slot that has been open through a halt would expire the moment that its child came |
| **The timer starts again when the slot becomes owed** | Chosen. A child's arrival always leaves a window's length for its parent. No packet renews a timer otherwise |

The timers have a clock of their own, which runs until 2 s after a peer's last answer. A flag for "cut off" was the obvious way, and was not built: after a pause or a restart the flag is stale,
and when a link comes back every timer has run out before the first peer has listed what it holds. A clock that stops covers all three.

We had hoped to delete most of `window.rs`. What went was the history of tips and two bounds. The evidence of where the chain is (two leaders' signatures, or most leaders' under a silent host) had to stay.
A gap refuses packets, so a gap over coming slots on every node would keep those slots' leaders from getting their blocks in at all, and no peer would have a block to give late.
For the same reason a slot at or past the host's tip does not become a gap while the chain is halted there.

Two promises meet where only one leader has signed lately: that looks the same on a chain that has stopped as under a fast clock with a leader who signs for the future.
The gap then waits for a second leader. Believing one leader was tried, and [taken back](second-reading-of-late-blocks.md).

The simulator's check of expiry had the old rule. With the new timer it refused 12 of 600 seeds: an owed slot now may end inside the window, and time counts from when the slot could first be seen.
The check was rewritten to say that. Its first rewrite still refused 6 of 1,000, by its own faults: it counted a halted chain's time in slots, and missed the time before a run's first step.

## Logging a late block

| Option | Why not, or why |
| --- | --- |
| Reopen the slot, and let fragments take the usual way | It needs rows and owner state for slots of any age, and "closed" stops being final for every reader of the log |
| One commit for the block | Up to 70 MB in memory, and a stall of live blocks |
| Log sets as they come from peers, last first | No file in between, but a peer that stops halfway makes the node log the same sets again and again |
| **Fetch and check it whole, then log it over many commits** | Chosen. The sets count only once `LateEnd` follows, so a crash needs no repair: the slot is still wanted |

The archive finds a slot by a binary search over checkpoints, which rests on "begun" and "closed" never being undone. Late records would break that, so they are found another way:
each checkpoint names the segment in which each late block starts. A slot of a gap gets a `Closed` record with its late block, so that listings of slots need no second source.

An expired slot's rows are gone, so a late block is compared with the slot's records on the disk, off the ledger's thread. The late block tiles the slot, so any logged set that is not one of its own
breaks a rule, and only then is that set read.

A copy of every set keeps the block whole after a trim has taken the slot's first records. But the largest slot, logged a set to a commit, and a copy of it come to over 200 MB.
So a slot that has taken over half of that limit reuses its logged sets. Its late block may then lose its head to a trim sooner.

## What the log lacks

The set of closed slots used to fill in its narrowest holes past 4,096 runs, and a block in such a hole was lost for good. Holes are now filled only under where the log begins:
the lowest slot that was still tracked at the oldest checkpoint. A set of the slots that *have* a block was the other choice. Forgetting part of it would give a block twice, whereas forgetting part of the wanted slots can't.

So a checkpoint can hold 65,536 runs, 1 MB. `SlotSet` became a sorted list, which is read from a checkpoint without building a tree. The `archive` bench with a million slots, one in twenty skipped, ran once, on two cores of a busy machine:

| | 0.3.0, [as recorded](history.md) | Now |
| --- | --- | --- |
| Restart until a consumer's first batch | 0.23 to 0.37 s | 0.29 to 0.47 s |
| One old slot, median and longest | 20 and 53 ms | 11 and 26 ms |
| History of 100,000 slots | 196 s | 45 s |
| Peak memory after a restart | 31 MiB | 32 MiB |

The released binary could not be timed beside it: after four minutes it had logged a sixth of the slots, which now take 90 s in all.

Logs of 0.2.0 and 0.3.0 have no list of wanted slots. Their checkpoints keep the last 1,024 abandoned slots without the reason, which is too little. So the node reads all of such a log's indexes, [a few at a time](second-reading-of-late-blocks.md).
Holes that those versions had already filled in stay lost to the stream; History still gives their blocks.

## Three smaller faults

| Fault | Cause | Fix |
| --- | --- | --- |
| A start took 15 s after 30,000 slots, if 4 of every 32 were skipped | Closing a slot listed all holes under it, to learn whether there was one. With no 32 slots in a row, that reached the floor | The list is lazy. With 20,000 such slots a start takes 0.26 s |
| `Subscribe` right after `SetRoot` gave a gap over slots that the node then fetched | The lower floor was not in the log yet | New subscriptions wait for that commit. Making `SetRoot` wait would have changed a call of the embedding API to async |
| A host 800 slots behind got 13 slots in 150 s | We guessed that the window moved too slowly. In fact peers answer a poll from memory, and had long closed the slots of that host's window, which surveys left out | Surveys cover the window too |
