# 8: after a disk stall longer than the window, a block that was recovered in time is thrown away

Status: fixed

**Found by** a model testing a lone node's core.

**How it showed.** Another program filled the disk in the middle of a block, and freed it after 64 s. The block got `abandoned: expired` after a third of its ranges. Its other sets had been recovered, and went with no `drop`.

## Cause

The slots' timers run on while the ledger can't step. After the stall a step takes about 1 MB of the waiting reports, and then ticks. The tick spared a slot for the sequencer's own backlog, but knew nothing of the owner's queues.
Once the slot was closed, its reports were discarded. The same blindness closed expired slots that were about to give `late`, closed complete ones with a conflict still queued, and put slots that only the owner had seen into gaps.

## Fix

Each tick asks the owner which slots have packets aside, or a report, a recovery or a search that is waiting or with a worker (`Ledger::tick_beside`). Those count as on their way, like slots that a partner is delivering: no timer ends or closes them, no gap names them, and they are not lost to a consumer from another log.
Conflicts, memory and trims still end them.

A leader can keep work waiting for as long as it likes, for example with withheld tails. So waiting work spares a slot for one slot's time, unless the ledger has gone 0.6 s without catching up with its reports. Then it spares it until 10 s after that has ended.

| Option | Why not |
| --- | --- |
| Stop the timers during a stall | Expired slots behind the window close with no timer, and a timer that had a moment left runs out before the backlog is through. |
| Spare every slot with waiting work | One slot of withheld tails has minutes of searches, and a slot that the root holds can be fed for ever. |
| Spare it unless its work is paced | After a stall an honest slot's packets have faded, so it is paced like a liar's. |

Two things were missed at first. The tick that `SetTip` asks for runs as a job, straight after the write that hung, so it must ask the owner too. And a set without parity is in no queue until it has gone quiet, which the test with data alone showed.

## Tests

These failed with the sparing taken out:

- `a_block_that_came_during_a_stall_is_delivered_though_its_slot_has_left_the_window`
- `a_tick_for_the_host_right_after_a_stall_loses_the_slot_neither_to_the_log_nor_to_a_consumer`
- `a_slot_that_only_the_owner_has_seen_is_in_no_gap`
- `a_slot_whose_last_packets_were_only_put_aside_outlasts_a_stall`

`a_leader_who_keeps_searches_waiting_does_not_hold_its_slot_open` holds the other side. The script `long_stall_expires_received_block` passed three times on real processes.

## Cost

A slot whose work happens to be waiting ends one tick later. Each tick walks the owner's slots under its lock, and each recovery changes a counter twice. Neither was measured.
