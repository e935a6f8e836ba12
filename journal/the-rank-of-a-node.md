# The rank of a node

This replaces the table of steps in [Who is the member](who-is-the-member.md). Peers' votes still make a node the member. They no longer make it a spare.

## The problem

In 0.5.0 the claims to a key had no total order, and a node gave way on hearsay. That left [two members](bugs/071-two-members-for-good.md), [none](bugs/074-stepping-down-on-hearsay.md),
or [the wrong one](bugs/073-identity-taken-without-a-command.md). All options below were reasoned about. Only the chosen ones were built.

## The order

A rank is the takeover, then the time at which most peers first followed the node in this run, then a random number. A node that only a minority follows has the time 1, and one that is joining has 0.
A node that inherited its takeover in this run [comes after those that did not](bugs/155-an-empty-folder-beats-a-paused-takeover.md).
A rank never falls while the node runs, so the highest running node never gives way, and a key can't lose its last candidate.

Two nodes that are joining with one takeover are not ordered. If they were, a node with a closed port could demote a member that is restarting.

| Option | Why not |
| --- | --- |
| Give every election a stored number | Move from A to B and back. B, started by mistake, would then displace A, though nobody ever ran `set-identity` |
| Let the running member always win | A restart then undoes a takeover |
| Let the later election win, whoever voted | One cut-off peer, or one liar, could elect a second node that then demotes the real member |

## Replacing a dead takeover

A stored takeover now wins whenever it runs, [until its node gives way](bugs/150-a-takeover-that-was-given-up.md). So a node on an **empty folder** inherits the takeover that its peers report, and the node that it replaced comes back as an equal that is only joining.
A folder that has had a role inherits nothing, since that is what an old primary looks like. The report is capped at the clock, so a liar can give at most the rank of a `set-identity` at that moment, and only to a node that most peers follow.

An old primary could wait for a command while the later takeover is down. It stands in instead, because a dead machine looks the same, and the key would have no member.

## Giving way to a node that is out of reach

| Option | Chance that liars with a third of the stake demote a restarted member | Also |
| --- | --- | --- |
| Most of eight peers say that the member answers them | 9% for each vote | |
| The same, and no vote for | 1 in 6,500 | One liar's vote for keeps a second node joining, and it takes the place at the member's restart |
| The member signs its rank with the claimant's nonce, and a peer carries that | none | One honest peer is enough, even in a list of two |

The last was chosen. Signed takeovers were refused earlier because a liar could replay a dead node's. The nonce is new for each vote, and the text names the chain, since one key may run on two.

## Seeded tests

`crates/peers/src/net/seeded` runs the real greeter and directory over a network in memory: 25 starts, stops, wipes, moves, takeovers, splits, cuts and hangs for each seed, among 1 to 12 members, with one liar in half of the seeds.
600 seeds take 8 s. The first run found one fault, in a [list of one](bugs/078-a-list-of-one.md). Seeds 0 to 5,999 then passed.

With the order of two members removed, over 25 of the 600 fail. With stepping down on hearsay put back, none failed at first: the liar drew a new lie for each answer, and a vote asks eight times.
It now keeps to one lie for a while, and the test checks that no key's last candidate gives way. 15 of 600 then fail with that fault, and seeds 0 to 2,999 pass without it.

They leave out NATs, nodes of 0.5.0 and the data folder's files. In a cluster, one member always stays at its listed address.

## Beside 0.5.0

Four members, a spare and a second node went through a live failover, a restart, a fail back, a dead failover and a move, on real processes. That passed in nine mixes of this version and 0.5.0.
