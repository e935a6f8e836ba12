# Slots of any length

## Problem

Up to 0.6.0 a slot lasted 400 ms: as one constant, as literals, and as counts of slots that stood for a time. On a chain of 200 ms slots, a node on its clock delivered 32 of 144 blocks.
With a silent host it lost 128 of 270 ([bug 501](bugs/501-silent-host-on-a-fast-chain.md)).

## One timing, held by the window's tracker

`SlotTiming` lists the lengths and their first slots, and converts between slots and times. Each `Window` carries the length at its tip, so the ledger, repair and cursors follow a change without any message.
Only the relay keeps a copy, in its routes. `NodeHandle::set_slot_timing` replaces both, and a reload calls it. On the clock it refuses a change of the past, since `200` typed for `200@5000` would double the tip.

| Kind of constant | What it became | Examples |
| --- | --- | --- |
| A count that stood for a time | that time | window 60 s and 6.4 s, lag 4 s, fresh repairs 3.2 s, probing 1.2 s, recent slots 6.4 s |
| A size, rate or cap that suits full load | multiplied by 400 ms over the length, and never lowered | memory, log, serve rate, bytes in a commit, a cursor's runs, spare open slots |
| A time of the network or the disk | unchanged | echo wait, a set's least life, poll periods, the seal of an idle log |
| A count of leaders' turns, or a bound on cost | unchanged | a leader's run, anchors, slots compared at a start |
| Part of the peer protocol | unchanged | the full load that caps duty in the tree |

Caps are not lowered for long slots, because a 40 MB block can still come all at once. The ledger ticks once a slot and at least every 400 ms, so heartbeats keep their promise, and a tick still brings at most one block's rows.

Nothing about the length goes to peers, since 0.6.0 refuses a longer greeting. Nor is it logged. A node with a wrong length is a node with a wrong clock, which already does no lasting harm.

The relay's queue and its echoes stay at 20 MB each, and the archive's lists at 15 MiB. At 200 ms the first two hold half as long. What does not fit is left to repair, or read from the disk. That was not measured at full load.

## Telling a default from a set value

| Option | Verdict |
| --- | --- |
| Make the five fields of `Settings` optional | Breaks every program that embeds a node and sets one |
| A special value for "unset" | Any code that reads `log_limit` gets nonsense, and still compiles |
| A value that equals the default follows the length, unless `pinned` names it | Chosen. Flags and files pin what they give, so `window-behind = 150` means 150. A program that sets only `slot_ms` gets the right defaults |

## A silent host

The window must reach as far as the chain can have got. Too little loses blocks. Too much only admits slots that are signed early, since endings rest on what most leaders have signed.

| Option | Blocks lost at 200 ms, untold | Slots admitted beyond a 400 ms chain after 100 s, by arithmetic | Verdict |
| --- | --- | --- | --- |
| The set length and an eighth | 128 of 270 | 47 | One forgotten setting loses blocks |
| Always 100 ms and an eighth ("Try the shortest slots for every silent host") | none in the tests | 891 | Needs no state. But a leader could sign six minutes ahead, and a host would count as silent after 0.8 s |
| The faster of the set length and the measured pace, and an eighth | 0 of 270 | 47 | Chosen |

The pace is measured over the last 16 stretches of at least 0.5 s.

| Estimate | Fault |
| --- | --- |
| The mean | One jump of the tip gave 100 ms for a chain of 200 |
| The median | Not built. A host that polls every 500 ms shows one or two slots of 400 ms, so the median is 500 |
| The mean of the stretches within a factor of 3 of the median | Chosen. It is within 5 ms of 200 for calls every 10 ms to 5 s, and exact across jumps and halts |

Repair and the relay go by the set length only. A host that replays a backlog moves its tip fast, and must not change how they behave.

The pace must outlast a restart. The log has each tip with its time, but a start reads only the newest segments, which after a long silence hold none. A checkpoint with the pace would change the log's format.
So a small file keeps it, and only while it is off the set length by over a sixteenth.

## Runs

`keelway testnet --nodes 4 --faults kill,pause,wipe`, at light load, on four cores of a busy machine with a development build:

| `--slot-ms` | Blocks | Violations |
| --- | --- | --- |
| 100 | 376 of 376 | 0 |
| 200 | 188 of 188 | 0 |
| 2000, for 30 s | 40 of 40 | 0 |

One more run had four members on a chain of 200 ms slots: two that were told the length, one that was not, and one of 0.6.0, which alone got every seventh block.
The hosts of a told member and of the untold one were silent for 80 s, and the untold one was killed and down for 8 s of that. Each consumer got all 450 blocks, and all members ended ready.
