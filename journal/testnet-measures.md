# Measuring floods, a member's duty and a fleet

Version 0.2.0 survived every attack that its testnet knew, and then lost to six that an outside tester wrote. Its relay figures came from its own
counters, which had shown no loss behind a full uplink. So the testnet had to reproduce those results before anything was redesigned.
Choices below were made by reasoning unless they give numbers. Figures are from 32-core EPYC virtual machines with AVX-512.

## Floods beside honest blocks

A lying leader's own slot has no honest block, so a flood sent in it would hurt nobody. Floods are sent ahead of their slot, as the window allows.

The rule is "within full load's packet rate", and the old floods came on top of it.

| Option | Why, or why not |
| --- | --- |
| Shrink all honest blocks by the flood's mean rate | The total is then 1.7 times full load during a burst of 200,000 a second, and below it otherwise. |
| Shrink them all by its peak rate | The node has seconds of light load in which to recover. |
| **Shrink only the blocks that a flood overlaps, by its peak rate** | Chosen. A test adds up the planned packets of every slot. |

`overlaps` needs 1.1 million packets, or 22 slots at half of full load. With a third of the slots hostile it can't fit, so it is cut to the 2,238 sets that do.
`wide-sets` signs 1.1 million fragments to send 16,384, and the signer drops the rest, which would take 1.3 GB for each slot.

One run each on 0.2.0, with four cores a node, on a machine that was also building:

| Case | The outside tester got | The testnet got |
| --- | --- | --- |
| `parity-overlaps` | honest p99 of 1.0 to 1.8 s | 3.3 s |
| `unfinished-sets` | a block never completes | 27 of 28 blocks |
| `wide-sets`, four nodes | honest p99 of 0.4 to 0.6 s | 8 of 60 blocks within 3 s of the end |
| `holes`, a node down for 6 s | 38 s late; unready for 45 s if they came meanwhile | caught up after 49 s; not within 40 s of the end |
| `overlaps` | 1.1 GB logged for the slot | a log of 1,653 MiB, about 450 of it honest, on an 8-core machine |
| `siblings`, two AVX2 cores | 0 of 20 blocks, and 20 of 20 with single forgeries | 0 of 15, **and 0 of 10 with single forgeries** |

The last row's contrast was not reproduced at 500,000 a second, on an idle machine either. At 300,000 a second, three runs gave 2, 5 and 6 of 10 blocks with single
forgeries, and none with pairs. The cause is not known. These forgeries have a new key each, over all leaders of the window, which may cost more than the tester's did.

## A member without 2,499 peers

A node with a list is unready until it reaches a peer, and the testnet has to read its events.

| Option | Why, or why not |
| --- | --- |
| A few real peers | They get a sliver of each block from the one live relay, and would repair the rest from it. That would be measured as relay. |
| A stand-in peer in the testnet | It speaks one version of the peer protocol, so it could not measure 0.2.0. |
| **Start with a list of one line, then reload all 2,500** | Chosen. It works on both versions. |

The duty is counted at 25 of the addresses. On loopback the sender pays for the receiver's half of the stack, so anything done with the other datagrams would be charged to the node.
A firewall rule drops them before routing. With no rule, each would draw an ICMP error. The 25 sockets take batches uncut and are polled, so that the node pays for no wake-up,
and the kernel's receive time gives the time to leave. What is owed comes from the relay tree, fragment by fragment. For another build it comes from the stake: on 0.2.0 that gave 99.7% and 100.1% with nothing lost.

The other members have equal stakes. With real ones, the caps on large stakes would move duty to this node, and its cores could not be compared with 0.2.0's.

At the mean stake, on a busy machine, 0.2.0 took 3.3 to 3.4 cores, against the tester's 2.3 to 3.1.

## Stakes

The curve is 14 points of rank against stake, joined by straight lines on a log scale. No formula was tried, since the data has a shoulder between the 20th and 40th percentiles.
The first 13 points missed the median by 3.5%. The 14 give the largest stake, the median and the shares of the top 2% and 10% within 3%.
Hostile nodes are numbered last, so stakes in plain order would have given them almost none. They take evenly spaced ranks.

## The testnet as a load of its own

At 400 nodes on a busy machine, all nodes fetched a split block by id at once. A version that few hold makes each asker call most of its peers, and 292 of 800 fetches timed out.
Now four nodes ask. In the same run the senders were 6.7 s late, and two blocks went to leaders that a later fault had killed by then; such a block is now excused.

A wrong clock across a restart also restarted the testnet's process on that machine, which set its own time from the wall clock. It now keeps its offset from the monotonic clock for as long as the machine is up.

## 2,500 nodes on one machine: a miss

`keelway testnet --nodes 2500 --seconds 30 --faults kill,pause,wipe` **failed** on 63cd5ce, on an idle 32-core machine; 500 nodes had passed. Every node started, with 6 threads and 24 MiB. But 30.8 cores were busy,
a sync of the one disk took 2.9 s at p99, and the senders were 9.5 s late. By the deadline 52,147 of 92,500 blocks were complete, 950 of the missing ones were named by a `gap`, and 93 lies were unreported.

| 200 nodes, measured side by side on a busy machine | Cores of the median node | Times 2,500 |
| --- | --- | --- |
| With a lie in every third slot, as in that command | 0.017 | 43 |
| No lies | 0.011 | 28 |
| No lies, 0.2.0 | 0.009 | 23 |

In the profile, the thread for peers and the API had 40%, the worker 26%, relay 13% and the ledger 9%. The largest single part was P-384 arithmetic, at 13%: the TLS library offers that group by default.
Putting X25519 first changed nothing (53bd737). Offering only X25519 removed it, and the thread's share fell to 30% (7764dcb). The command was not run again, and is not expected to pass.

Next would be what a lie costs each node, which is a third of the total, and then the timers of a quiet node. Lightening the test's load would pass it, and was not done.
