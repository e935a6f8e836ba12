# Repair: ask only for what is offered

Superseded in part by [looking for ever](looking-for-ever.md): no count of tries limits how often a peer is asked.

## The problem

Two demands pull against each other. A block that can never complete, and a skipped slot, must cost a bounded
number of requests. Yet a block must still complete after a 30 s partition, a pause, or a clock 30 s off, and
from inside a node these look the same as a block that nobody has.

## Options

Only the last was built.

| Option | Fault |
| --- | --- |
| Blind requests, with a fixed budget for each slot | A partition, or hostile peers, use up the budget before the block can be had. |
| Blind requests, backing off to a cap until the slot expires | Every skipped slot costs tens of requests, and missed proofs and rival versions each need another mechanism. |
| Count only answered requests | The small side of a partition answers "nothing" just as well. |
| **Poll for differences, then ask only for what is offered** | Chosen. It costs one more round trip for each repair. |

A poll carries four bytes for each slot, and its rate does not depend on how many slots are open. The one
mechanism finds holes, tails, unseen slots, proofs and rival versions, and catching up is the first poll's
answer, remembered.

The planner never verifies a fragment. It waits for its own log to show what it asked for, and blames the
partner if that takes 2 s. So there is no second path for trust, and the same wait is the flow control: bytes
asked for and not yet durable are capped for each partner, whether the link, the owners or the disk are slow.
The budget of tries is for each peer and slot, so liars can't spend an honest peer's share.

## In virtual time

`cargo test -p keelway-peers --test repair -- --nocapture`. The links have latency but no limit on bandwidth,
so these test the planner alone.

| Case | Time |
| --- | --- |
| 3 GB from four peers, 20 ms round trip | 2.1 s, each set asked for once |
| The same at 140 ms | 14.4 s |
| A wiped node, with a third of 30 peers dead, withholding, forging, mute or slow | 0.4 to 2.1 s |
| A set that only the leader has, to 150 nodes, a third of them hostile | 3.3 to 4.2 s |
| Both sides of a 30 s partition have all blocks | 2.4 to 4.3 s after it heals |

## Found on running nodes

- **A conflicted slot differed for ever.** Nodes abandon it with different sets in hand, so every poll's answer
  could list it. Such a slot is now fingerprinted and offered by its proofs alone. The gain was small: at 50 nodes
  with lying leaders, a node's incoming peer traffic fell from 13.9 to 12.4 kB/s.
- **A rate limit could be shed by reconnecting.** An account was forgotten as soon as its peer could be served
  again, which is up to 200 ms before its debt is paid. A test that reconnects for each request caught it.
- **With `tip = "host"`, a node would have been ready at once**, having caught up with the empty window that it
  has before the host sets the tip. This was seen in the code while writing the tests. It now waits for the tip.
