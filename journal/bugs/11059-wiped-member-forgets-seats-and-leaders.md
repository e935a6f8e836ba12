# 11059: a wiped member forgets the seats or the changed leaders

Status: fixed

Found by models testing starts, several proposers and a chain of one's own.

**How it showed.** An epoch had changed the chain to four seats. Two epochs later a member lost its disk, and its host gave the previous, the current and the next epoch, as the manual says. The member was ready with one seat, lacked over 400 of its window's 1,000 blocks, and offered 4 of its 16 slots. On the clock its tip stayed wrong for good. If the leaders of a `rotation` had been changed, the member fell back on that rotation and stayed unready, and `status` said to check the TCP ports.

**Cause.** Only the lost folder had the earlier changes, and members compared nothing but their stakes.

**Fix.** [Members compare their chains](../members-compare-their-chains.md). A starter takes the earlier changes from most of the others, and stores them in `epochs/changes.peers`. A node that most of them contradict is unready, and that cause comes before any other that follows from it.

**Tests.** `crates/node/tests/cluster/views.rs`.

**A wrong lead.** A script that a model wrote to show it got no yes from `MayLead` even in its control. Its own chain sends the member's slots too, at the start of each round, so they have begun before the host sets the tip. With those slots left to the member, it got ten of ten.

**Cost.** A start waits for one greeting before it catches up.
