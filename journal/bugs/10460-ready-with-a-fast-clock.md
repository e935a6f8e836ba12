# 10460: a node with a fast clock stays ready, and leads slots before their time

Status: fixed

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

**Fix.** Two rules, which [one design](../members-compare-their-chains.md) describes. A node is unready while leaders of over a third of the slots sign ever newer slots on either side of its window, and beyond its log. `MayLead` says no while most other members report moving tips that are over 4 s behind its own.

**Tests.** `ready_with_a_wrong_clock.py`, with 90 s and with 30 s. The rules' own tests are in `crates/sequencer/src/tracker/outside.rs` and `crates/node/src/chain/agreement/tests.rs`.

**Cost.** Packets that are too new now join the paced signature checks that old ones get. On a new log and a quiet chain, replayed packets make a node unready while they last. A standalone node whose clock is less than a window fast can't know that, and still leads early.
