# 5115: one sender's forgeries end the holding of everyone's packets

Status: fixed

Found by a model testing [the holding of packets](../holding-packets.md).

**How it showed.** 5,000 forgeries a second brought bug 3803 back: 8 of 12 blocks were refused as `too_new`.

**Cause.** Once failed checks had taken a quarter of a worker's time, it checked and held no packet at all.

**Fix.** It then leaves out only the addresses and ticket holders that have failed a check. Past 256 such addresses, it leaves out every packet without a ticket. [Bug 5117](5117-spoofed-forgeries-end-holding.md) is what is left.

**Cost.** Each such sender can cost one more batch of failed checks, until the worker's debt is paid.

**Test.** `held_far.py forged=8000`, which failed before. No test has a ticket.

**Since 0.8.** [Trials and held packets are gone](../trusting-the-rpc.md), and this bug's scripts with them. `lull_changes_no_leader.py` and `far_lag_names_missed_slots.py` test what took their place.
