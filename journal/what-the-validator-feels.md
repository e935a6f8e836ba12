# Showing operators what their validator feels

## The problem

In a trial of 0.4.0, `status` said ok while the validator could replay nothing: one block was missing, and every later one descended from it. `keelway slot` called that slot skipped.
Latency started when a set was complete, so a block that repair brought 776 ms late looked as good as one that took 18. Nothing named a peer or a leader, and quantiles since the start stayed bad for hours.

## Is a block missing?

| Option | Why, or why not |
| --- | --- |
| Alert on any `gap` | A gap may name only skipped slots, and one leader can cause it with a false parent. It is also 60 s late. |
| Alert while a slot is owed | Parents often complete after their children, one liar can make a slot owed, and the debt is settled by the gap while the validator is still stuck. |
| Walk the archive from the newest block on each call | Exact, and it outlasts a restart, but it reads the disk, and `status` must never wait for the disk. |
| **Keep, for each block, its nearest ancestor that is not logged** | Chosen. It costs one map entry a block. The slot counts once 9 of the 16 newest blocks end there, which takes three leaders. |

A restart would forget that map. The node therefore reads the links back from the archive, in the background, and only if the sequencer knows of a missed slot among the last 4,096.
It goes by slots and not by ids: a parent of another version is a `parent_root` conflict, which the consumer is told of. A block that was abandoned for a conflict before a restart, and is closed, is not recalled.

## Times

The wait for a block starts at the sequencer's first claim for the slot. The log has only each set's k-th packet, which for a block of one set is the very thing that repair delays.
Recent quantiles come from two histograms that take turns every 10 s. The fields since the start stay as they were, since the testnet and users' scripts read them.

## Peers and leaders

2,500 label values for each of several series would swamp a Prometheus, so the metrics have only the slowest peer's time. `status` names the worst 8 leaders of 1,024 slots and the last 32 peers.
The first answer on a connection is not timed, since it takes three round trips and would make every far peer look slow. One failure is no finding, since the sweep meets dead members all the time.

## A takeover that outlasts a restart

| Option | Why, or why not |
| --- | --- |
| Store the keypair file's path | The API gets a seed and no path, and the packaged service can't see home folders. |
| Rewrite the config | The service can't write it, and operators keep it under version control. |
| Store the seed | The data folder is readable by the validator's group, and is copied and snapshotted. |
| **Store the seed sealed under the node's configured key** | Chosen. The pad is the hash of that key's signature of a fixed prefix and the identity. Ed25519 is deterministic, so the node can make it again, and the public key shows whether it opened rightly. |

It also gives the right answer when the operator changes `identity`: the seal does not open, and the config wins. A node that has given way drops the sealed key.
Otherwise it would restart with the member's key, and take the place whenever the member was down.

## Keys that are not listed

Any key that called itself a spare was told up to 32 moved addresses. Refusing all unlisted keys was the first idea, but a spare can find its moved primary only by asking other members, and they don't know its key.
A voucher signed by the primary would not help a spare that starts after the move. So the member asks the primary, at most ten times a second, in a field that greetings already have.
The primary answers with the key if it is *not* its spare. A primary of 0.4.0 therefore raises no objection, and its spares still find it, at the price that its own new address stays public, as it is on 0.4.0 anyway.

## Alerts at one scrape a minute

`rate(x[1m])` needs two samples in a minute. Widening every range to 3 minutes made `KeelwayUdpClosed` true for that long after a chain halts with one recent repair, and delays `KeelwayNoBlocks` for everyone.
`irate(x[3m])` takes the last two samples whatever the interval, so those rules use it.

## Reading `status` without the code

A model that had seen neither the code nor the manual read the output of `keelway status` in four states. These are its first answers, unchanged.

| | Wrong, and its cause | What I would do | Unclear |
|---|---|---|---|
| a | The disk stalled: sync takes 0.7 s at p99 and 1.3 ms at p50, so some blocks reach the validator 1.3 s late. The peer warning is left from an outage that ended 21 s ago. | Look for another writer on the disk, and run `keelway doctor`. Leave the peer alone. | Why a peer that is connected and answers is "failing". What a "range" is. Why `wait` is slow too, if the disk is the cause. Whether the stall is over. |
| b | The node restarted 8 s ago and missed slot 161 while it was down. It has no peers to ask, so the validator can't replay anything newer. | Run `keelway slot 161`, add a peer list and restart. Failing that, start from a later snapshot. | "1 slots owed" beside "0 gaps". The consumer is "up to date" though it can't replay. The fix needs a restart, which `turn` calls unsafe. |
| c | The peer at 127.77.0.2 is down or cut off now. Blocks still arrive, so nothing is lost. | Tell its operator. Nothing on this node. | Its line still says "answers in 0.57 ms", and does not say that it is the one not connected. |
| d | Nothing. The peer's failures ended 43 s ago. | Nothing. | Whether "gave 0 fragments" and as many duplicates as accepted packets are normal. The log stays at 31.5 MiB while it reaches further back. |

docs/operating.md now explains most of the unclear rows. The output is unchanged.

Two of these points were mended: a peer's answer time is cleared when it fails, and `failing_peer` ends once the peer answers again.
