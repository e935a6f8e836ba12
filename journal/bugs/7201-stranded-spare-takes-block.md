# 7201: a spare without a member takes blocks that reach nobody

Status: fixed

Found by a model testing [bug 4703](4703-wiped-successor-leaves-no-member.md).

**How it showed.** A key had no member. `SubmitFragments` on its spare said Ok, and no member got any of 29 blocks, which breaks L2. The same happened while the primary was merely down. With a peer list, or on a demoted primary, all 29 arrived.

**Cause.** Fragments go only to an address that is listed or has proved its key, and a spare with its own key calls no member but its primary. So without a list, its blocks spread only through that one.

**Fix.** The spare refuses the call with `catching_up` if it has not joined or its last greeting went unanswered, and the other relays that it has addresses for carry under half of the fragments.

**Not chosen.** To refuse whenever the member is down would cost a spare with a list blocks that do arrive. To wait for `lacks_member` would take 5 s of blocks more. To have each spare prove every member's address would save the blocks, but needs a handshake with each member, which then turns it away.

**Cost.** Such a spare refuses blocks from one failed greeting until the next is answered. It learns of its member's death only by a greeting, which it sends every 0.5 s and which may have to time out. A block that it takes until then stays in its log, as on a member that is cut off.

**Test.** `stranded_spare_takes_block.py`, also with `what=wipe`. Its `list=1` guards against the simpler rule.
