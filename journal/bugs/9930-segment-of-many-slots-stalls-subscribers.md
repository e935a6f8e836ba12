# 9930: a segment with very many slots stalls subscribers

Status: fixed

Found by a model testing several proposers.

**Trigger.** A log segment fills with small blocks. With 32 seats at 50 ms and one 2:2 set a block, that takes about 29,000 blocks, or 46 s. No fault is needed.

**How it shows.** A subscriber stops at the segment's end. In one run it had not gone on 20 s later. Nothing is lost. In two runs a follower that called again meanwhile got no heartbeat, and `keelway follow` then gave up on late blocks that had left the window. Two runs with 16 seats and two sets a block had subscribers fall behind at about 16,000 blocks, which may be the same.

**Cause.** A profile has 98% of the node's time on one pool thread, in a walk of a map that `Rows::let_go_of_a_list` makes. While the rows are over `most_bytes`, `Rows::note` walks all of them for each record, even if no list is left to let go of. What the subscriber waits for was not traced. It was also the first cause of [bug 9929](9929-no-catching-up-with-32-seats.md).

**Fix.** Past 2,048 rows, a row's fixed size does not count towards the limit, and one search lets go of many lists.

**Tests.** `many_slots_stall_a_subscriber.py` and `the_rows_of_a_window_of_32_seats_leave_room_for_their_lists`.
