# 13902: a member that loses over a third of its packets gets blocks seconds late

Status: open

It is what the fix of [bug 10230](10230-a-lossy-member-falls-behind.md) left. A model found it by running that bug's case again.

**How it shows.** Among 70 members, one loses 38% of its packets. Its slowest block took 2.4 to 2.8 s in three runs, against about 1 s among 64 members, where nobody steers. No block is lost.

**Cause.** Not known. [The journal](../near-relays-stay-the-default.md) has the trials that failed.
