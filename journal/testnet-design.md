# How the testnet is built

The testnet has to do three jobs: a first run on a laptop, honest timing at 300,000 packets/s, and 2,500 nodes on hundreds of
machines that lose power. Three programs would have drifted apart. So there is one plan, four roles that write records, and one
report. A run on one machine is all four roles in one process. The choices below were made by reasoning unless they give numbers.

## Checkers derive the truth from the seed

A checker on another machine can't ask the leader what it signed: that channel would be cut by the same faults. Bytes come from a
counter-based generator, so a consumer compares them in place. Roots need the block encoded, which a second thread does, off the timed path.

The catch is the chained root: a block's roots depend on every earlier block, so a checker restarted at minute nine would encode nine minutes
first. Every fourth block therefore names a parent from before the run. Any block then costs at most four, and branches can be signed in
parallel. That turned out to be needed: on the stock libraries, writing a capture of 5,120 sets took 3.4 s on a busy machine, or about 0.85 s for each 40 MB block, which
is due every 0.4 s. The price is that chains of parents are never longer than four.

## A set that loss leaves below k

A lone node has no repair, so such a set would fail the run through no fault of the node. The options were to excuse its block, to send
the set again later, or to undo the loss. Excusing hides real failures in the same block, and a resend adds a timer to the latency. The
sender gives back just enough fragments to reach k, and counts it. At 32:32 the test's block of 1,299 sets needs none; with mixed shapes some do.

## Each lie breaks one rule

A rival for a middle set is an equivocation, but if it arrives before its twin it is first a broken chain. The checker would then have to accept several
kinds, and a node that named the wrong one would pass. So rivals are always of the last set, and the checker demands the exact kind. Only the split block
may show as either.

## Loss and partitions

| Option | Result |
| --- | --- |
| A proxy in the testnet | Not built. Peers speak TLS over TCP, and a proxy can't lose TCP packets. |
| netem on loopback | This kernel lacks it: "Specified qdisc kind is unknown". |
| nftables in a private network namespace | Chosen. It drops UDP and TCP alike, and worked as an unprivileged user through a user namespace. |

The testnet leaves the machine's namespace by a system call of its own before it runs `nft`. Running itself again under `unshare` would have needed a
hidden flag, and anyone passing that flag by hand would have put a 20% drop rule on the real machine.

## Who leads in a cluster

The first design had an outside leader send each fragment to its first hop. With a third of the relays dead or a partition, some sets never get
k fragments into the tree, and no node could repair them. So leaders are nodes, and blocks go in through the submit call, as a validator's would.
`--feed tree` keeps the outside leader, with a copy to the leader's node.

## What it does not check

It counts drops but does not check that the oldest set went first: from outside, a set's age is unknown once packets are lost or turned away. Log
latency and sync time are the node's own figures. Across machines the checker saves its cursor every 250 ms, so a power cut that takes both it
and the node can hide the loss of the last events.
