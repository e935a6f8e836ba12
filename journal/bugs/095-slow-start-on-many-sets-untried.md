# 95: a start is slow if the window has many sets

Status: fixed

It was a known limit of 0.5.0, and a model showed it on real nodes.

**Trigger.** A start with over a million sets in the window.

**How it showed.** The node takes up to 1.8 s to listen, not 1.

**Cause, by reading.** The start replays each set of the window before it listens, at about 1.4 µs each.

**Fix.** A checkpoint that is written with over 262,144 sets in the window lists the complete slots. A start keeps only the first and last set of each, and the threads that read the indexes pass over the rest.
When a fragment of such a slot comes, the owner opens no set and relays nothing. It reports the fragment, and the ledger reads that slot's sets through the [catalog](../table-of-slots.md) before it judges it.

| Other option | What goes wrong |
| --- | --- |
| Answer on the API and the metrics port while the log is read | It would pass the script. But the UDP port is already bound by then, and the harm is that nobody reads it. |
| Make the replay faster | A full window has 2.4 million such sets, so it would need over three times the speed on any machine. |
| Close those slots, for good or until they are read in the background | A fragment that came meanwhile would show no conflict. |

**Tests.** `slow_start_on_many_sets.py`, and those of `crates/ledger/tests/pipeline/unloaded.rs`. With the limit lowered to one set, so that nearly every restart takes this way, the simulator passed 2,000 seeds.

**Cost.** The ledger's thread waits for that read, once for each slot, and someone who replays old fragments can ask for all of them. We took that for at most the time that the start used to take, which was wrong: see bug [2701](2701-repeats-stall-a-restarted-node.md).
The start still reads and decodes the window's indexes, 350 bytes a set. Slots without a block are loaded as before, and a third of a window's leaders can put 0.9 million sets in those.
