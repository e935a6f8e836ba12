# 1: with `tip = host` and over 144 open slots, a clean restart abandons the newest

Status: fixed

**Found by** three models, one testing a lone node's core, one its disk, and one following up leads from reading.

**How it showed.** A plain restart logged `abandoned: expired` for all but the oldest 144 open slots, the tip's own included, and refused their other sets. A first `SetTip` that came while a write hung did the same to a new node.

## Cause

Slot 0 stood for "no tip yet". The node asked its tracker for a window, opened the ledger with it, and only then let the tracker read the host's tip from the log. So the ledger's first tick went by the window 0 to 16.
That allows 16 + 128 open slots and counts none of the real ones as regular, so the highest were closed, and `Closed` is final.

The cap on open slots also runs after each batch of reports, by the window of the last tick. Workers admit packets by a new tip at once, so between `SetTip` and its tick the cap judged the new slots by the old window.

## Fix

- `TipSource::AwaitingHost` and `WindowState::Unknown` say that there is no tip. A tick that has no window logs the host's root and the floor, and has nothing to end a slot with.
- `Ledger::start` takes the tracker, and has it read the log before the first tick. The node and the simulator both start this way. The tick now also comes after the slots with undelivered events have joined the backlog.
- A new slot past the last tick's window is not counted against the cap until the next tick.
- The cap lets a slot expire, and no longer closes it. Closing broke the promise that an ended slot collects while it is in the window: of 400 open slots that a root held, a lone node lost 106 for good. Those now come as `late`.

Taking the cap's size from the settings was suggested, and is not enough. With 150 slots open and the tip moved by over a window, the stale window calls the old slots regular, and the cap ends the new ones.
Leaving out the start's tick was the other option. The first commit would then lack the floor, which subscriptions go by.

## Tests

All of these failed with the old order and the old cap put back:

- `a_restart_under_the_hosts_tip_keeps_every_open_slot_of_the_window`
- `no_slot_ends_while_the_hosts_first_tip_is_awaited`
- `slots_that_come_between_a_new_tip_and_its_tick_stay_open`
- `a_slot_that_makes_way_for_other_open_ones_still_collects_while_the_root_holds_it`
- the simulator's `a_restart_under_the_hosts_tip_ends_no_slot_of_a_full_window` ("a slot expired at a start")

The simulator had that check already, but its nodes always began with the clock's tip, and no seed has 144 slots open. So this is a written case. Its first version had 400 kB blocks, and failed for a reason of its own: the replay at a run's end allows 75 ms, and 60 MB of ranges were still in the paced backlog.

`open_slots_are_at_most_128_more_than_the_window_has` counted the slots that collect. It now counts those of them that have had no `abandoned`, which are the ones that a cursor names. Its bound is the same.

The scripts `restart_expires_newest_slots`, `start_abandons_live_slots` and `first_tip_caps_open_slots` pass on real processes.

## Cost

Slots that the cap ends keep their rows and incomplete sets until they leave the window or memory is short. No format or protocol changed.

## What the fix broke

Simulator seeds 3950 and 5608 then lost a block. A start now ticks with the host's logged tip. If the log was still empty, the host's next tip looked like the correction of a wrong first one, and the floor rose past the downtime.
A tip's age now counts towards what the next one may be. `an_empty_log_keeps_its_floor_when_the_host_sets_the_tip_after_downtime` failed before that.
