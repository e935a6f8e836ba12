# Keyed permits, lanes and witnesses

## The problem

After [heeding echoes](heeding-echoes.md), three things were left. The calm excess was 116 ms at p99, because a block from Asia or America reached the leader's neighbours by way of Europe.
Nodes whose lists differed picked different relays ([bug 740](bugs/740-a-record-that-only-some-have.md)). And a third of the stake that sent only to the leader still cost 334 ms at the median.

All figures here are modelled, as p50; p99 in ms, for 2,500 members at full load. [Relay](../docs/internals/relay.md#modelled) has the method, the final tables and the check on real nodes.

## Permits

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Which fragments get one? | All. The leader can't know whose list differs | Only substitutes', which leaves bug 740 |
| How long? | 8 bytes. With its ticket, a parity fragment then just fits an IPv4 MTU of 1,280. Each guess costs a forger an authentic fragment that the relay lacked | 64, which would have needed no change to the intake |
| How does it name a lane? | The zone's name is hashed in, and the relay tries only "all" and its own | A field, with a rule to check it |
| What bounds a leader? | A quota for each relay and slot | Four fixed substitutes, which needs a common tree |
| Where is it checked? | Before the queue. Otherwise 8 bytes of junk would be charged as 2,500 datagrams | On the relay's thread, as signed ones are |

Nothing could be deleted. A relay of 0.6.0 takes only signed permits, so the notary stays. `Tree::steady` stays too: it spares nodes the duty of a second tree whenever a liar changes its upload.

## Lanes

The variants were settings of the commit "Name every relay with a keyed permit, and try lanes by zone" (5a08f3c8), and "Model sets of 32:48 in place of lanes, for the journal" (6a2cad9c).
Probes changed while they were landed, so to build them, take 6a2cad9c and apply `compass.rs` and `liveness.rs` as 9814dd0e changes them.

**These trials had a flaw.** The model kept a leader's uplink in an `f32`, so after 8 s one datagram's time was rounded to nothing or to twice as much. All variants had it alike, but their tails are rough. The manual's tables were made without it.

| Calm, 96 blocks | Excess | Quorum | Bytes for each byte |
| --- | --- | --- | --- |
| No lanes | 22; 120 | 60; 165 | 2.02 |
| No lanes, and sets of 32:48 | 26; 121 | 65; 157 | 2.50 |
| Lanes of 40 positions, zones ranked by stake | 17; 54 | 57; 130 | 2.14 |
| **A:** the same, ranked by stake over round trip | 17; 49 | 57; 130 | 2.14 |
| A, with no lane for the largest zone | 21; 47 | 57; 130 | 2.07 |
| A, with 64 positions there | 15; 47 | 57; 130 | 2.18 |
| A, through the nearest of three relays | 14; 48 | 56; 130 | 2.14 |
| A, opened 35 ms earlier | 17; 48 | 57; 130 | 2.20 |
| A, with zones of 65 ms in place of 40 | 18; 62 | 57; 130 | 2.15 |
| A, with zones of 80 ms | 14; 93 | 56; 134 | 2.19 |
| **Kept:** A, with 64 positions and the nearest of three | 12; 48 | 56; 130 | 2.18 |

| Excess, 48 blocks, no witnesses | The largest site fails | A third sends only to the leader, and claims the largest zone |
| --- | --- | --- |
| No lanes | 46; 140 | 334; 1,028 |
| No lanes, and sets of 32:48 | 61; 152 | **83; 145** |
| No lane for the largest zone | 31; 110 | 328; 973 |
| 40 positions there | **15; 109** | 292; 952 |
| 64 there, and all lanes opened 75 ms earlier | 17; 118 | 170; 804 |

More parity is by far the best against liars at p99, also beside witnesses. But it gains nothing on a calm day, fills the largest relays' uploads, and is the host's choice and not the node's.

Lanes need no table of delays between zones. By the triangle inequality, no way through a relay is longer than the direct one by more than the leader's round trip to that relay. So a leader in Europe opens lanes for about 55 ms, and one in Asia for about 200.

Two later changes:

- Preferring lane relays that have echoed, together with the end of the flaw, took a third withholding from 14; 81 to 12; 38.
- Choosing a relay for each copy took the leader 1.1 to 1.6 µs, on a busy machine and without LTO. Ten lanes at full load leave 0.7. Keeping a relay for a whole run brought it to 0.3 to 0.4. A quicker hash for the look-ups gained nothing.

## Witnesses

Wrong guess: that lanes would do against relays that send only to the leader. Those lose sets all through a block, and a lane covers only its end.

| A third sends only to the leader | Excess |
| --- | --- |
| Neither | 334; 1,028 |
| Only witnesses | 50; 536 |
| Witnesses and lanes, and the liars claim the largest zone | 17; 264 |

Witnesses lie too. Of nine drawn from a stake of which a third lies, most are liars in one slot of seven. So three accusers are enough, and an accusation only adds a copy.
Replacing the accused would let liars hand all duty to themselves. In the model, lying witnesses cover for each other and accuse everyone else.

What went wrong on the way:

- Two doubted fragments in a row were an accusation. With 2% loss that raised the calm bytes from about 2.2 to 2.46, since one lost report hides a whole run. It now takes two runs. A calm leader still doubles up to 9% of its fragments by the end of its turn.
- Among 60 members, the largest stake had several seats, and the understudy's echo passed for that of a replaced withholder. Together they took that case from 19; 130 to 32; 773. It is now 8; 129.
- A summons was shorter than a probe, so its ticket was not cut off, and no real node ever became a witness. Only the run on real nodes showed that.
- Members on links too slow for full load all count as overcommitted, and at first got neither lanes nor second copies.

## Peak load

| 200 ms slots, 25 Gbit/s, 24 blocks: excess | Calm | A third crashes |
| --- | --- | --- |
| Before | 48; 168 | 128; 681 |
| Keyed permits and lanes | 46; 134 | 98; 302 |
| And witnesses, and substitutes that have no backlog first | 36; 124 | 45; 375 |
| And a quarter of an overcommitted upload left free | 23; 93 | 26; 350 |

A far leader's last sets reach the relays during the next turn. The next leader knows nothing of that backlog, and while it filled those uploads to the brim, the backlog never shrank.

## Real nodes

A first check ran three clusters side by side, to save time. They starved each other, and gave 21 to 33; 66 to 79 where the model had 6; 20.
With one cluster at a time on a quiet 32-core machine, the rig was late with no packet. These are three runs of each version, in turn. [Relay](../docs/internals/relay.md#the-model-against-real-nodes) has the command.

| Excess | 0.6.0 | Its model | Now | Its model |
| --- | --- | --- | --- | --- |
| Calm | 12.7 to 13.1; 99 to 103 | 13; 98 | 8.1 to 8.7; 21 to 22 | 5.9; 20 |
| A third withholds | 215 to 233; 1,524 to 1,556 | 212; 1,435 | 10.6 to 10.8; 170 to 222 | 7.0; 164 to 567 |

So the model is within 15% for 0.6.0 and for today's calm p99, and misses today's medians by 2 to 4 ms, which is 37 to 54%. That is the model's error: its sends take no CPU, and a hop takes 0.5 ms.
The next leader, which is one hop away, was 1.1 ms later than modelled, and the others 2.3. With hops of 1.5 ms the medians are off by 3 to 10% and by 20%.
The default stays, since that figure includes the rig's own two threads in each hop. The whole run, with the rig, took 19% more CPU than 0.6.0's.

## The largest site

When it failed, a third of the turns had a median of 80 ms. The tree alone then no longer gives Europe a set, and Europe's lane came last, so those leaders had no upload left for it.
The switches are in the commit "Try seven changes to lanes for the loss of the largest site, for the journal". Each row is one run of 48 blocks.

| | Excess | Quorum | Bytes for each byte |
| --- | --- | --- | --- |
| Before | 14; 95 | 86; 120 | 2.32 |
| With [late permits](bugs/930-a-late-permit-is-ignored.md), as are all rows below | 14; 94 | 85; 120 | 2.38 |
| Lanes while the leader's upload is 15 ms behind, not 3 | 17; 106 | 92; 121 | 2.42 |
| **B:** the largest zone takes its turn by worth | 13; 80 | 70; 120 | 2.50 |
| B, and substitutes that have echoed come first | 13; 82 | 70; 121 | 2.50 |
| **Kept:** B, with 40 positions there in place of 64 | 13; 77 | 71; 119 | 2.36 |

Opening lanes 50 ms earlier, the nearest of eight relays, and a longer backlog at a lane's relay gained nothing, in a model that still sent repeats of late permits twice.

It is a trade. The calm p99 went from 41 to 37, and at peak load a third that crashes or withholds from over 310 to 164.
Liars who claim the largest zone went from 291 to 502, and those who claim others from 516 to 310. Three more p99s rose: the crash of the largest stake from 51 to 88, in one American turn, relays that send only to the leader from 359 to 478, and calm peak load from 77 to 92, whose median fell from 23 to 13.

## What tickets cost the relay

A mean member's relay took 6 to 11% more CPU with tickets, against a target of 5. A bare `sendmmsg` loop to 2,496 addresses behind a veth, best of 300 rounds in turn, took this for each batch:

| µs | 1 datagram | 4 | 8 |
| --- | --- | --- | --- |
| No tickets | 3.76 | 3.78 | 3.72 |
| The kernel gathers datagrams and tickets, as now | 3.86 | 3.87 | 3.95 |
| The batch is copied for each member | 3.91 | 3.89 | 3.91 |
| 32 copies are kept, and only their tickets are changed | 3.82 | 3.80 | 3.74 |

A mean member's batches have four. So gathering is only 2.4% of the sends, and the last row would win back 1.8%, or 0.005 cores. It was not built into the relay.
The rest is likely each member's look-up, which misses the cache twice. That was not timed.

## What is left

- Tickets' cost to the relay is still over its target.
- The mixed cluster was compared only on the starved rig, where it was no slower than 0.6.0.
- Small withholders are found slowly, since each relays seldom, and a lane of 40 positions does not outlast them.
- At peak load a leader in Asia has lanes open for the whole slot, and upload for only some.
- No real leader has run lanes at full load for thousands of members. The model gives their sends no CPU time.
- Witnesses report positions and not hashes, so they count only ticketed datagrams, and can't judge a member of 0.6.0.
