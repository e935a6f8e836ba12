# Ready, and a parent, only on evidence

## The problem

Models testing the real programs found eight ways to a false "ready" or a false "lead on this parent". A member with an empty log began a second chain, and one that had been paused for 9 s took 13 to 16 confirmed blocks off the chain. All had one cause: the node took "I have heard of nothing" for "there is nothing". It did so in five separate gates, and three rounds of patches had each left another way.

## The rule

- A starter lists and serves its log, and names each seat's newest block however old. A list says whether its maker was ready.
- Silence of any kind is no list. A wait may give up on listed blocks, and never on lists. Only `--cold-start` stands in for them.
- A parent needs an answer from the last 2 s, and new lists after any start, silence or change of key.
- No parent needs as many empty lists as a start does.

`Evidence::judge` in `node` makes the verdict that every caller reads. It is pure, and runs for each question, so it can't be stale after a pause. Two smaller pure functions sit beside it, since their inputs live elsewhere: `repair/src/lists.rs` says whether the lists are enough, which the repairer must know to act, and `produce/src/parent.rs` picks the parent for one slot, which takes reads of the disk.

## Options

| Option | Verdict |
| --- | --- |
| No new message: a starter answers a poll as a ready node does, and a call before the poll shows that it is not. A prototype did this | ac700273 would take that list for a ready peer's, so one new starter would make an old one ready beside any number of silent members. Nor could a new node tell a whole list from the few blocks that an old starter offers. So protocol 5 adds `List`. The call before the poll stays, for spares and earlier releases |
| Name each seat's newest block among the offers | Earlier releases keep only the two highest slots outside the poll, so old proofs would no longer reach them. The asker would also take an idle seat's block for a sign that its own tip is too high |
| Wait for `slots_to_fill` to be 0, as before | It counted what any one partner was delivering, and nothing before the first byte. One slow member had 31 to 34 of 69 turns refused, and a restart still forked |
| Judge "most partners" by their open offers | Offers go when a partner is replaced, and a starved node replaces honest ones. The prototype offered an old parent in one of seven runs on saturated cores, probably for that reason. Lists are now kept apart, and outlast such a partner by 10 s |
| Let `Produce` fall back on the log's newest block | That is the old parent again, for any host that does not ask `MayLead`. It waits 4 s and refuses |
| Always wait for the disk before a yes | That would cost each turn a commit. The node waits only if packets have waited 20 ms in its sockets since it last did |
| Ask every member of a new chain for its list | 96 calls from each node at each start with an empty log. It asks only while a host wants to make a first block |
| Let a starter list only its window | Its partners then had the window before they heard of older blocks. A follower logged its ancestors first, and the fill that came a second later trimmed the window out of a small log. So a starter answers repair's surveys too, which deny nothing |
| Log an old parent after checking it | A follower of the new block fetches its ancestors anyway |

## What it costs in availability

| Case | Before | Now |
| --- | --- | --- |
| Over a third of the members have closed ports, and the rest start | ready at once | unready until more start, or `--cold-start` |
| The founder of a cluster without a list | ready after 3 s | needs `--cold-start` once, unless five eighths of all stake joins. Three adopters with 15% then restart without it |
| A node that took a key over is down, and the old primary stands in | a starting peer asked the old primary | that member is silent for it, until `set-identity` |
| The other starters run an earlier release | they counted as empty | they are silent until they are ready |
| `tip = "host"`, and no tip yet | ready | unready |
| A start, a failover, or a silence of over 2 s | could lead at once | leads after one round trip, or after 1 s if a partner is dead. A block that few name adds up to 2 s |
| No partner answers for 2 s | led for 4 s, and `Produce` chose a parent for ever | neither does |
| One slow member among seven | 31 to 34 of 69 turns refused | under a tenth |
| A liar names a false block on a new chain | nothing | the first block waits up to 30 s |
| The newest block is over 65,535 slots back | a second chain began | no parent is offered |

Each yes of `MayLead` also waits for one step of a worker. Each answer to a poll is 40 bytes longer for each seat.

## What no rule here covers

- One lying "ready" peer makes a node ready if all others are silent.
- Both sides of a cut may lead, and a cut of under 2 s goes unnoticed.
- Peers of earlier releases that restarted on a quiet chain name no old block. If they are two thirds, a wiped member can still begin a second chain.
- Without a peer list, a member whose record no reachable node has looks like a validator that runs no node. Once the others have five eighths of the stake, a denial does not count it as unreachable.

## A cluster's first start is slower

Three members and four observers that start together on loopback were all ready after 0.6 to 1.9 s before these changes, and after 1.0 to 3.0 s with them (14 runs each, all at once). A start now waits for a greeting, and an observer for a list of a ready upstream.
`keelway testnet` gave its nodes 3 s, and failed one run of CI for that. It now allows 2 s more for a cluster, and 2 s more with observers. That time ends before its first slot, so no check of a run has changed.
