# 9928: one seat's gap hides the start of another seat's outage

Status: fixed

Found by a model testing several proposers. No release had it.

**Trigger.** A node misses one seat's blocks for over 32 rounds, and another seat's during a later part of that time. No peer supplies them before their gaps are due.

**How it shows.** A subscriber never gets an event for the oldest of those blocks. With seat 0 unheard for 100 rounds and seat 1 for rounds 60 to 69 of them, rounds 0 to 27 of seat 0 go unnamed.

**Cause.** The shorter outage's gap is due first, and it names the holes of every seat for 32 rounds below it. When the longer outage's gap is due, `Ancestry::holes_under` takes those ended slots for an anchor, and stops there.

**Fix.** With several seats, the search goes on if the seat's own slot right below an unbroken stretch is unseen. `Ancestry` does not know which ended slots had a block, also across a restart. So a gap may also name an old slot that was really skipped, if nothing was missed or skipped since.

**Test.** `one_seats_gap_hides_no_part_of_another_seats_outage`.
