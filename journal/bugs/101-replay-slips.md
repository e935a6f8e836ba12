# 101: `replay` leaves out the events of its own start, takes damage for a cut-off end, and takes quadratic time

Status: fixed

**Found by** three models, testing the core, the known limits and leads from reading.

**How it showed.** On a full log, 31 `abandoned` events were never printed. One flipped bit in a record's length, near the file's end, gave exit 0 with half of the blocks. 48,000 slots took 60 times as long as 8,000.

## Cause

The start's commit trims, and the replay subscribed only after it. The capture library gives one error for any record that the file ends in. Each new slot made the sequencer count all open ones, for a limit that a replay does not have.

## Fix

The replay reads a [transcript](133-replay-writes-no-file-for-old-hole.md) from its start's first event. It reads a pcap record's head itself, and calls it damage if the captured length is over the original one and the file ends inside it. The count is skipped in a replay.

One stated limit stays: a set whose fragments are split over two runs is lost, since incomplete sets are not logged. Both files must go into one run, as the manual says. Taking several files in one run would end that.

## Tests

`the_events_of_a_runs_own_start_are_printed` and `a_wrong_length_near_the_end_is_damage_and_no_cut` failed before the fix. The time has no test, since tests don't assert on speed. 48,000 slots now take 5.0 s of CPU in a development build, where the release took 42 s, and 8,000 take 0.5 s.

Scripts that pass on real processes: `replay_skips_opening_events`, `replay_misses_packets how=length` and `replay_slows_with_slots`.

## Cost

Each pcap frame is copied once more.
