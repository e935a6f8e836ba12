# 300: damaged peer hides its blocks

Status: fixed

**Found by** a model checking a record of clients' requests, on real processes of 38d7eb0.

**Trigger.** One old segment of a block's only holder is damaged.

**How it showed.** Its peers never get its sound blocks of that time, and their History says `not_found`. A fetch by id works.

**Cause.** A page of 64 slots was read as a whole, so one unreadable slot failed it. The node then answered its peer with "catching up". Only its own History got round damage, by halving the page.

**Fix.** One rule, in the archive: a search steps over a segment that it can't list, and the next readable checkpoint tells which slots may have records in it. Those count as damaged, unless all sets of their block were found elsewhere. Peers and the node's own History list from that one answer, and the halving is gone. A damaged shelf of far links no longer fails the list of the others.

Peers are not told which slots are damaged. A block that its holder can't read is one that it does not have, so `not_found` is true, and the protocol stays as it is.

**Test.** `peers_are_told_of_every_block_outside_a_damaged_segment` failed without the fix. On real processes the peer lacked 55 of 55 sound blocks before, and none after.

**Cost.** None.
