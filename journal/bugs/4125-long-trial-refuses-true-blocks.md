# 4125: a long trial of a wrong RPC's leaders refuses true blocks

Status: fixed

It is the cost of [bug 4121](4121-heard-leader-misnamed-for-good.md)'s fix, and a model that tested that fix found it. The fix stays, since a wrong first RPC otherwise keeps every block out.

**How it shows.** The node hears one leader of four, whom the second RPC misnames. After a lull of 70 s, it got 9 of 12 blocks. 6c29d806 got none.

**Cause.** A trial puts one schedule in force, so the other's leader is refused meanwhile.

**Fix.** The node [holds the packets](../holding-packets.md) that a displaced leader has signed. The first one ends the trial, and all are then taken. A fragment that the host submits ends it too. That page has the cost.

**Tests.** `long_trial_loses_blocks.py`, and `trial_refuses_true_leader.py` for a restart, forgeries and the host. They failed before. With `first=false`, it shows that a trial which has brought a block still stands.

**Since 0.8.** [Trials and held packets are gone](../trusting-the-rpc.md). `long_trial_loses_blocks.py` still runs, and so does `lull_changes_no_leader.py`.
