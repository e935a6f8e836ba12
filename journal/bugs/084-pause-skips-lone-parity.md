# 84: a pause of 20 ms costs blocks whose sets come parity first

Status: fixed

Found by a model testing full load. Sets that came a position at a time, parity first, with no position to spare, lost 1 to 4 of 6 blocks after a pause that the sockets rode out. The script is `pause_skips_lone_parity.py`.

**Cause.** Workers that were 2 ms late discarded a lone parity fragment that would open a set. The rule assumed that a set's data comes too.

**Fix.** The fragment is put aside, and worked on when the workers have caught up. See [putting packets aside](../putting-packets-aside.md).

**Test.** `late_workers_put_off_only_lone_parity_that_finishes_no_set_and_is_no_duty`. Its last case used to send all four positions of each set, which hid the loss. It now sends only k, and failed with its planted fault.

**Runs.** Three of each, in turn, on an idle machine: 0.5.0 gave 5, 6 and 6 of 6 blocks, and the fix 6 each time. On a busy one, 0.5.0 gave 2 and the fix 6.
