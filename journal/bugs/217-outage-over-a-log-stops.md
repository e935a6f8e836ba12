# 217: the fill of an outage that is larger than the log stops

Status: fixed

**Found by** a model testing the fix of [140](140-half-log-ends-outage-fill.md).

**How it showed.** With a log of 4 MiB and an outage of 13 MB, 27 of 60 blocks came, and then nothing, though the consumer kept up.

**Cause.** The second half wraps the log. The trim moved where the log begins past the gap, and the sequencer forgot every wanted slot from before that.

**Fix.** A run of slots that want a late block outlasts the trim, until the log begins 65,535 slots after its end. That is as long as a block can name it as a parent, and the holes of that span are kept exactly anyway. Repair looks from the lowest such slot.

| Other option | Why not |
| --- | --- |
| Repair tells the sequencer which slots it has left to History | A restart forgets that, and so ends the fill. |
| The log begins at its lowest late block | The first half comes as ranges, and live blocks can trim it during the wait for the second. |

**Test.** `a_gap_wants_its_blocks_after_the_log_has_trimmed_it_and_until_no_block_can_name_them`, seen to fail with its planted fault. `outage_over_a_log_stops.py` failed before, and now gets all 60 blocks.
That takes about 70 s of the script's 75, since each of its seven halves waits for a window of 10.4 s.
Three tests required a wanted slot to be given up at the first trim past it: `a_gap_from_before_the_log_begins_refuses_its_block`, `the_hosts_root_keeps_a_slot_wanted_from_before_the_log_begins` and `a_late_block_outlasts_its_slots_first_records_and_trimming_never_gives_it_again`. They now move the log on by 70,000 slots, and assert the same.

**Cost.** Each such run stays in the checkpoints for 7 hours longer, at 16 bytes, and keeps the sweep going for that time. A fill can now wrap the log many times, but only while every connected consumer keeps up.
