# Heeding echoes, the next leader, and the order of sending

## The problem

With the real stakes and round trips, a third of the stake that answers probes and passes nothing on put the excess at 198 ms at the median. The leader heard which relays were missing, and used that only
to send lost sets again after 300 ms. The old model could not have shown a cure: it routed a whole block before any echo came, and each leader had one slot. It now runs the production `Leading` in the order of time.

"0.6.0" in the model is today's code with the changes switched off. The commits "Let the model leave out each change of routing, for the journal" and "Let the model leave out the shedding of duty too, for the journal" have those switches.
[Relay](../docs/internals/relay.md#modelled) has the method and the full tables.

## What each change gains by itself

Full load, 48 blocks, seed 1. Each cell is p50; p99 in ms.

| Change | Calm: excess | Calm: quorum | Calm: next leader | A third withholds: excess | Its quorum |
| --- | --- | --- | --- | --- | --- |
| None | 22; 120 | 63; 124 | 24; 33 | 198; 433 | 252; 369 |
| Only echoes | 22; 120 | 64; 123 | 24; 32 | **26; 118** | **67; 126** |
| Only the next leader | 22; 121 | 63; 124 | **2; 2** | 198; 439 | 248; 353 |
| Only the order | 22; 119 | **60**; 122 | 23; 28 | 207; 433 | 257; 359 |
| All | 22; 122 | 61; 122 | 2; 2 | 26; 119 | 63; 123 |

In seed 2, a third withholding gave 25; 123 with all, against 281; 628.

The order gains 2 to 4 ms of quorum, and is a real trade on slow links. With 1,000 members at 100 Mbit/s, a round takes 105 ms: the quorum has one set after 66 ms, and the median node's excess rises from 77 to 92.
In the fleet of small machines at 100 Mbit/s, the quorum went from 244; 287 to 165; 204, and all nodes from 228; 291 to 203; 321. At 400 Mbit/s it was 136; 181 to 126; 168, and 121; 183 to 124; 197.
A strict order by stake was not built: equal stakes would then reach a quorum after 80% of a round in place of half, and the same member would lose the tail of every full uplink.

## Choices

These were reasoned, and not measured against each other.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| When is an echo late? | 30 ms behind the latest echo that has come, each against its own round trip and listed upload. A leader that is paused, or whose link is full, sees all echoes shift together | The wall clock with a rule for "nearly all are silent", which needs a threshold and a moment at which to count |
| How does a replaced relay get its duty back? | It sends its position anyway once it has recovered the set, so the second echo is its own | Trying it with one run in eight. If 2% of runs are lost, 14% of them would have two relays. The source address is no help, since it can be spoofed, shared or translated |
| What goes to the next leader? | The data and a quarter of the parity, in the whole turn | All 64, which doubles the leader's upload |

## Short slots

Wrong guess: that 25 Gbit/s links would do at peak load, since the mean duty is 4.4 Gbit/s. The tree must stay 0.6.0's, so it caps duty at four fifths of an upload at 400 ms, which is 160% at 200 ms.
The largest relays' queues then grow without end. The leader already counts each relay's backlog, so it now gives such a relay only what it carries.

| Calm, 200 ms slots, 24 blocks | Excess | Quorum | Blocks that needed repair |
| --- | --- | --- | --- |
| None | 192; 299 | 225; 253 | 55% |
| All but this | 114; 236 | 173; 243 | 17% |
| All | 48; 168 | 102; 165 | 0.7% |

The fault cases at peak load were run only with all changes. Without them, repair takes the model too long.

The relay still sends the rest once it has recovered those sets, behind what arrived. So its uplink stays full, and nodes get 6% more bytes. Only relays whose duty is over their upload shed any, and only to members whose duty is not:
on links that are all slow, or after a burst, every relay has a backlog, and moving duty would only double it. Untried: ranking substitutes by their backlog, and shedding from 90% of the upload.

## Real nodes

[Relay](../docs/internals/relay.md#the-model-against-real-nodes) has the rig's figures. What went wrong on the way:

- The kernel at hand has no `netem`, so the rig carries packets between TUN devices. On four cores, 8% of 60 nodes' packets were over 5 ms late, and the runs were useless. It now prints that share.
- Thinning the real stakes to 60 keeps the largest, which then has most of the stake. The rig's runs use the fitted stakes.
- The next leader's copy first left behind the leader's own duty, which in a small cluster is the longest part of a round. It came after 8 ms, where the model said 3. Sending it first did not show a gain in the noise.
- Other programs shared the cores. In the worst run, with 8.7% late and a third withholding, 177 of the nodes' blocks had not come 4 s after the last slot. On four cores, 0.6.0 missed 657 and the new code 560.

## What is left

- The calm tail is geography, and did not move. [Lanes and witnesses](lanes.md) took up this point and the next.
- A relay that sends only to the leader is not replaced. That case is as bad as before, and in the one turn led from Asia it was worse: 475; 1,185 against 395; 1,068.
- A withholder that answers probes late gets up to 300 ms before it is judged.
- A turn starts with no knowledge in a large cluster, so its first block can still need repair.

## A member's sends at peak load

A member with the mean stake sends 415,000 datagrams a second, in 104,000 batches of four. A bare `sendmmsg` loop to 2,500 addresses behind a veth, best of 40 rounds on a busy EPYC, took this for each batch:

| Datagrams in a batch | 1 | 4 | 8 | 48 | 4, with `IP_PMTUDISC_DO` | 4, on connected sockets | 4, with `MSG_ZEROCOPY` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| µs | 3.3 | 3.7 | 3.7 | 5.4 | 3.5 | 3.5 | 5.0 |

So the roofline is 0.38 cores, nearly all of it the kernel's cost for each send. Only fewer sends would lower it. That takes longer runs, which 0.6.0 would not share, or waiting 24 ms for the next run.

On a busy machine the member's relay took 1.2 to 1.5 cores, and the senders were seconds late, so those runs say nothing of its p99. Waking three helpers for a round in place of seven did better in one sitting and worse in another,
and was not kept. The commit "Try fewer helpers for a round" has it.

The queue's price needed no change. It is already scaled by the slot length, and duplicates cost the relay nothing: to fill 10 Gbit/s beside the honest duty with slots that are not dear, a liar needs 340,000 packets a second at peak load, against 230,000 at full load.
