# 4125: a long trial of a wrong RPC's leaders refuses true blocks

Status: open

It is the cost of [bug 4121](4121-heard-leader-misnamed-for-good.md)'s fix, and a model that tested that fix found it. The fix stays, since a wrong first RPC otherwise keeps every block out.

**How it shows.** The node hears one leader of four, whom the second RPC misnames. After a lull of 70 s, it got 9 of 12 blocks. 6c29d806 got none.

**Cause.** A trial puts one schedule in force, so the other's leader is refused meanwhile.

**A fix to try.** Keep the packets that a trial refuses, and end it as soon as one holds under the best leaders.

**Test.** `long_trial_loses_blocks.py`.
