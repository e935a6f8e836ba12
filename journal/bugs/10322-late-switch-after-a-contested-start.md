# 10322: after two nodes have contested a key, a peer can take over 2 s to switch

Status: open

**Trigger.** In a cluster of 150, a member hangs for 1 to 2.5 s while a second node starts with its key. Four seconds later the second node takes over.

**How it shows.** `in_a_large_cluster_a_second_node_keeps_nothing_unless_the_member_has_gone` passes with its own seed, but fails with 6 of the seeds 1 to 12. One or two of the 149 peers still send to the other node after the contract's 2 s.

| Seeds | Case | They switch this much later |
| --- | --- | --- |
| 4, 5, 7, 8, 11 | a hang of 2.5 s, the member answers no notes, and then the takeover | 50 to 200 ms |
| 5 | a hang of 1 s, and then the takeover | 1.85 s |
| 1 | a hang of 2.5 s, the member answers no notes, and no takeover yet. The test allows 4 s here | 2.9 s |

It is older than the fix of 10160. We saw it because a timer that was added for that fix changed the order of the seed's events. Any such change can make that test fail.

**Cause.** Not found. A guess: a peer checks one claim only once in 2 s (`claims.rs`), so it passes over a claim that has just become true.
