# Who may replace an epoch's leaders

This design was [replaced in 0.8](trusting-the-rpc.md).

## The problem

Bug 2210 made a node read its leaders again. Each rule for what to do with a reply that differs then bred the next bug:

| Rule | Broke on |
| --- | --- |
| Any reply replaces | a second RPC that turns wrong (3301) |
| All RPCs must agree, but in a lull one is enough (14fbe44c) | a silent RPC (3309), a lull (3310) |
| The same, with givers and a way back in memory (f730a580) | one failed poll, a restart, a wrong RPC's way back |

All three judged by who answered at that moment, so any ordinary fault changed the verdict.

## The rule

An epoch's file has each RPC's last word: a digest of the leaders that it named, and whether it has named others before.

**The leaders that most RPCs last named are best. In a tie, a word that never changed beats one that did. Unchanged words rank by the setting, and changed ones by age.**

A reply replaces the stored leaders if it names the best ones, or if no RPC in the setting names the stored ones any more. It never does once a slot that it would change has a fragment, or the epoch is over.

A word stands until its RPC takes it back or leaves the setting. So nobody waits for an RPC, and one that is down, hung or slow counts as it did before. Words and leaders share one file and one write, so a crash can't part them. The leaders in an earlier release's file count as the first RPC's word until it speaks (4123). That release skips the new field.

### Lulls

RP8 promises that leaders are replaced while no blocks come. Otherwise a wrong first RPC could keep every block out for an epoch. So in a lull an outranked reply is put on trial in three cases:

- It changes most of the slots that the node has watched pass empty under the stored leaders, so it could be the cure.
- Those slots span 30 s, it changes one of them, and the next that it changes is within 70 s (4121).
- No RPC that names the stored leaders has answered for 10 s.

A fragment in a changed slot makes the trial final. Without one, the best word comes back as soon as other blocks come, or when the trial ends. That takes as long as the empty slots did, from 1 to 4 s, and in a long lull also until the next changed slot. If the best word's RPC then fails the call, a copy in the epoch's file stands in for its reply (4122). It also comes back [as soon as one of its leaders signs](holding-packets.md) a changed slot (4125). If the better RPC answers and the difference can't explain the lull, a trial would only swap the leaders to and fro, and let a wrong key in meanwhile. We read RP8 as not asking for that.

### Turns

A lone RPC's last word is all that a node has. If an epoch's words show that some RPC has been wrong, the node asks in every slot within 16 of that epoch's turn, by the RPC's slot or by the signed one (3311).

### Upstreams

An upstream's leaders have no fixed bounds, and an operator's correction is an ordinary change of word. So upstreams rank by the setting alone, slot by slot, as before. The other half of the rule is the same: `upstream-notes` has every giver, and what only dropped ones gave has no standing (3312 to 3314).

## What no node can know

Signatures can't decide, since a wrong key can sign too. In each row the node hears the same in both cases.

| It hears | Either | Or | It takes |
| --- | --- | --- | --- |
| The first RPC has always named X, and the second Y | the second is wrong | the first is | X, whichever came first. A third RPC decides it |
| Both named X. One is silent or stays with X, and the other now names Y | that one has turned wrong | both were wrong | X, which takes one wrong RPC and not two |
| The only RPC named X, and now Y | it was mended (3306) | it has turned wrong (3311) | Y |
| Both named X. One is silent, the other now names Y, and no blocks come | X keeps them out | the chain is quiet | Y, by RP8, until the silent one is back |

While words differ, `status` names each RPC whose leaders are not in force, and says that the node can't tell which are right.

Two rows moved. In the first, the RPC that answered first used to win while it was up. That was a race, which the operator could not steer. Now a wrong first RPC wins even if it comes late, and a wrong second one loses even if it comes early. In the second row, a first RPC used to pass over a silent second one, rightly or not.

## Options not taken

- **Trials of 4 s each** (2981bc01). In `wholly_wrong_rpc_at_start.py`, a wrong second RPC got them back to back, and cost 10 to 20 blocks in six runs. It now costs 2, and a wrong first one none. Before this rule, that was none and 1 or 2.
- **The setting's order alone,** as for upstreams. A first RPC that turns wrong would undo what both had confirmed.
- **The fewest changes win.** An RPC that had a wrong spell has changed twice, and would lose to one that turns wrong later.
- **The older of two first words wins.** A wrong RPC that spoke once and died would then bar the right one for the epoch.
- **A hash of the whole URL as an RPC's name.** A weak password could be guessed from the file. The name is the scheme, host and port, and among namesakes also 16 bits of the path's hash (4124) and a count.

## Tests

`crates/epochs/tests/words.rs` runs 300 seeds of RPCs that are wrong for spells, down, late, added and removed, with power cuts, turns and lulls. If only one RPC was ever wrong, and it is not the first row's case, its leaders must never prevail outside a trial. The scripts of bugs 3309 to 3311 include the four cases that f730a580 broke.
