# 590: raising either protocol constant breaks a cluster with 0.6.0, and no test says so

Status: fixed

**Found by** a model reading the code. No release had the effect, but the next change of the protocol would have had it.

**Cause.** The greeting's name held the oldest version that a node speaks, and the transfer's name was offered only in the newest. Every test ran one build against itself, so both ends always agreed.

**How it shows.** These are builds of 0.6.0 with one constant changed, beside the real 0.6.0.

| Change | `mixed_cluster.py`, both ways | `mixed_handshakes.py` |
| --- | --- | --- |
| None | passes | passes |
| The oldest version is 3 | fails: no greeting crosses, so the lone node never becomes a member | fails |
| The newest version is 4 | passes, since transfers fall back to the repair protocol and only get slower | fails |

**Fix.** A node offers repair and transfers in each version of one range, and greetings have a version of their own. Transfers no longer fall back. See [guards for a redesign](../guards-for-a-redesign.md).

**Tests.** Those two scripts, and `this_release_and_one_with_a_further_version_share_every_protocol_with_0_6_0`.

**Cost.** None.
