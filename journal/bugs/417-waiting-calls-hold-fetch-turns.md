# 417: calls that wait for an unready peer hold all fetch turns

Status: fixed

**Found by** a model testing the newest fixes. It is what was left of [400](400-unready-peer-stalls-every-history-call.md).

**Trigger.** A peer is in its first 20 s and not ready, while five fills ask for a block that no ready member has.

**How it showed.** Some fetches got `busy`, even for a block in the node's own log: 5 of 35 in one run.

**Cause.** Each fill's History call waits for that peer, as [321](321-peer-catching-up-counts-as-lacking.md) needs, and kept its turn while it waited.

**Fix.** A call whose search has taken 0.5 s lends its turn, and waits for one again before it begins on another block. The turns bounded disk and memory, so both have a bound of their own:

- Blocks are paid for from 256 MiB of spare bytes that all calls share. One that doesn't fit keeps its call's turn, or stops its transfer until the call has one.
- A call that gets in on a lent turn must leave twice its memory free, so waiting histories can't use up the API's memory.

`Follow` takes no turn for its ancestors, and is unchanged.

| Option | Why not |
| --- | --- |
| Lend only while the call has no block of over 160 kB | This was the first attempt. But History keeps a child while it looks for the parent, so with blocks of a real size it would not have lent. The script's blocks were too small to show that. |
| Always lend | Some 45 slow fetches could then keep 3 GB on the disk. |
| More turns | As many more fills would hold those too. |

**Test.** `calls_that_wait_for_peers_shut_nobody_out` fails if no turn is lent. On real processes, `waiting_peer_shuts_out_fetches.py` fails on 0.6.0 and passes now, with `large=1` too.

**What was left.** Waiting calls could still hold every turn once their blocks passed 256 MiB. And each kept its memory, so under a small `memory-limit` three waiting histories shut out a fetch of a block in the log.

**The second fix.** Since [bug 91](091-fetches-pass-log-limit.md) the log bounds the disk by itself, so the spare bytes are gone and a turn is always lent. When a call finds no memory, the call that began to wait last ends with `busy`. The first one is spared.
That alone failed the script. The cause was the first fix's own rule, that a sixth call must leave twice its memory free: it refused the fetch although there was room. Each call beside others now leaves half as much, since a connection needs memory before its call can displace another.
Calls also take their memory in order. That was a guess at the cause, and did not cure it, but without it a fill that calls again at once can take what was freed for another.

| Option | Why not |
| --- | --- |
| Keep room for one fetch | A fetch can wait for peers too, and a history of the log's own blocks needs more. |
| End the call that has waited longest | Fills call again at once, so no search of 40 s would ever finish. |
| Lend the memory with the turn | The call really holds it: two blocks' lists of sets, and the peers' listings. |

**Tests.** `calls_that_wait_for_peers_give_up_their_memory_and_the_first_one_never_does`, and the script with `small=1`.

**Cost.** More waiting calls than the memory holds still can't all run, but now the one that is refused is one that had nothing to give. A call that has lent its turn can wait for as long as five others are being read.
