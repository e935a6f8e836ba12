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

**Test.** `calls_that_wait_for_peers_with_a_block_in_hand_shut_nobody_out` fails if no turn is lent. On real processes, `waiting_peer_shuts_out_fetches.py` fails on 0.6.0 and passes now, with `large=1` too.

**Cost.** Fetched blocks can take 256 MiB more of the disk. A call that has lent its turn can wait for as long as five others are being read.
Waiting calls can still hold every turn once the blocks in hand pass 256 MiB. And each still holds its memory, so with a small `memory-limit` a further call can be `busy` for that reason.
