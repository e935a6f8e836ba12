# 10460: a node with a fast clock stays ready, and leads slots before their time

Status: open

**Promise.** The contract says that no node is ready "while it knows that it refuses the chain's blocks". It also says that a clock that jumps and comes back does no lasting harm.

**Trigger.** The clock of one member of four jumps 90 s ahead. Its tip comes from that clock.

**How it shows.** The chain's slots are now behind its window, so it refuses them all. One call of `status` says both `FAIL wrong clock` and that the node is ready.
`submit --next` then led slot 1260 while the chain was at 1035. The clock was put back. When slot 1260 came, a peer delivered that block, whose parent was slot 1034. So the chain had a fork, and the leader had used up its slot.

| Clock | Ready beside `FAIL wrong clock` | Leads before its time |
| --- | --- | --- |
| 90 s fast | yes | yes |
| 30 s fast | no, since it still takes the chain's blocks | yes |
| right | no | no |
| 30 s slow | no | no |

No byte was wrong. Once the clock was right again, the node got the blocks that it had refused. Commit ac700273 has the bug too.

**Cause.** Only the command `status` infers a wrong clock, from the counts of refused packets. The node's own verdict (`crates/node/src/monitor/status.rs`) asks whether its peers are ahead of it, and never whether they are behind. `MayLead` goes by that verdict and the node's own tip.

**A fix, not tried.** Compare tips both ways: a node whose tip comes from its clock is unready while most of its peers' stake is far behind it. Refused packets are no safe evidence, since anyone can send old ones again, and so a standalone node could only warn.
