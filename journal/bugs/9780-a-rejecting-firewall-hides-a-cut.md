# 9780: starters behind a firewall that rejects are ready without the window

Status: fixed

Found by a model comparing the guarantees with the contract. It was listed there as a limit.

**How it showed.** Two of five members start, behind `nft reject`. They were ready at once, with 0 of the 12 blocks that the others held.

**Cause.** Only a timeout or a missing route counted as silence. Every other error counted as "no node runs there": a firewall's ICMP error, a hang-up, a failed handshake, or the node's own lack of descriptors.

**Fix.** Only a TCP reset of the connection attempt counts so, or a node that proves another key. Linux reports "port unreachable" with the same errno, so the dial looks in the socket's error queue. [Unready when unsure](../unready-when-unsure.md#closed-ports) says why a reset still counts.

**What failed.** At first another key counted as silence too. A list with two planned rotations at one address then had half of its keys silent, and never started.

**Cost.** A running member that refuses a starter, as for a list that lacks it, now counts as silent, since it may hold the window. Among three starters, the refused one is ready after 14 s and not at once.
The script of bug 975 had such a list by accident, and its delegation ran out during that wait. Its list now has all three members.

**Test.** `ready_on_a_starters_word.py how=reject`.
