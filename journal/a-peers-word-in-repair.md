# What a peer's word may decide in repair

An outside reading of 0.4.0 showed peers keeping a node unready, making it call itself behind, and holding a gap back. Each fault was a claim that acted
without evidence. We listed every field of `Partner` that a peer writes, and asked what a liar gains by it. `catch_up`, `lag` and `hold` now hold the three
verdicts, and see only claims and deliveries, so a new way of moving bytes does not change them.

## Holding slots open

`has_delivered` was one bit for ever, and was set when the log had what was asked for, whoever brought it. A peer answered a live slot with junk, the relay
brought the set, and the peer's false offers then held a gap back for over 90 s. The same run now ends in 4.4 s, with a window of 4 s.

- A signature check of one random fragment in each answer stops junk. It is not enough: a liar can always get real live sets to give.
  So a delivery vouches only for slots as old as itself (the window's, or all), and a failed offer ends that.
- We first hung up on junk. That failed the same test in another way: the only peer was never matched, so catching up took its full 30 s. Junk now earns nothing and counts as a failed offer.
- Credit that lapses a fixed time after the last delivery was rejected on paper: an honest partner can be busy with the window for longer.
- A node cut off in mid-fetch ended every slot at once, because its timers had run out long before and only the partners' offers held the slots. Stopping the timers can't help that.
  A hold now outlives its partner by 4 s of unbroken contact. In the script, 63 of 63 blocks came as ranges after a cut of 12 s.

## Readiness

A partner that stayed connected was waited for without limit, and no other was tried. Naming the next slot at each poll was the cheapest way; trickling one's own signed blocks is another.

- With a live host or clock, such a claim is followed up once. Ready after 1.0 s, against never.
- The node takes a further partner every 5 s. With five or more members, three honest peers exist, so that is enough by itself.
- With four members it is not, so the 30 s now run for connected peers too. Deliveries restart them, unless the peers that are awaited are few enough to be liars.
  Then 10 MB buy one second. A flat 30 s would cut short a lone honest holder of a full window. The price: a lone holder on a slow link looks just like a liar, and the node is ready before it is done.

Two leaders who sign early move a silent host's tip, and the poll then missed the true window. Widening the regular window would have made a whole outage count as window, past the budget.
Instead only the first poll reaches down to the host's last tip, and a partner owes one window's length under its own newest block. It stops at the poll's limit of 16,384 slots.

Half of the log for old slots, plus the window, plus the live blocks meanwhile, wrapped a log of three windows before any consumer was let in. Fetching no old slot until ready was simpler,
but peers trim the oldest slots first. So old slots get what the window leaves of the half, and the rest waits. The half is now of the room that the disk really has.

## Behind

No signature shows that the chain is ahead, as a leader may sign early, so this has to be a count. Partners are no sample: liars stay by never finishing a list (that now ends after 15 s).
A vote drawn afresh at each suspicion lets liars try again until they win. So the witnesses are drawn once: all members up to 96, of whom over a third, or over 55, must be ahead.
By the binomial, a third of liars reach 56 of 96 in under one draw in a million. It takes longer than before: about 11 s of visits in a large cluster.

A spare hears only its primary, which told it of a cut and of nothing else. It now also tells of lag and of a stalled disk. A primary with a slow clock has offers in most polls,
and used to warn only when it had none, so it now warns at every other poll. A new message would have been plainer, but 0.4.0 doesn't know it.

## Versions from the other side of a cut

Comparing the whole log with every peer is too dear, and so, by our estimate, is comparing with everyone for a while after each outage (about 0.3 cores at full load).
The node compares with peers that were silent, over the time of their silence, and with peers that supplied an old block. The two last sets always make a proof.
The report is a plain `conflict` record, as `parent_root` is for a closed slot. A late record would have replaced the slot's summary with "abandoned".
So the log's format is unchanged, peers are not offered the proof, and a restart can let it be reported again.

## The tree's test

It failed with 472 packets and 15 substituted, against a bound of 384 + 5 for each substitute. The relay was right and its counter wrong: when the leader's own node
was the substitute, nothing was counted, though the slow relay sent its five copies too. The test's bound is unchanged.

## Later: the slow lone holder

The price named under "Readiness" was worse than 0.4.0: with three of four nodes wiped and the fourth under 10 MB/s, they were ready after 30 s without its blocks.
For a block that its only holder has also signed, the spec's two demands do conflict. An honest slow leader and a lying one send the same bytes at the same times, so any rule treats them alike,
and we follow the sentence that names the case ("blocks that only they offer"). For other blocks there is evidence: the leader's signature.

| Rule | Verdict |
| --- | --- |
| Wait unless a peer that is not catching up lacks the block | Reasoned only. When a cluster starts all at once, one liar keeps everybody unready |
| Trust the holder once it has given one block of another member | Reasoned only. One live block buys it the right to trickle its own for ever |
| **Count the block's leader among those who would have to lie** | Chosen. It is judged block by block, and doubted blocks are asked for last, so they can't use up the wait |

Leaders outside the peer list are not counted, since the third of the members says nothing of them.

A tip in doubt by more than one poll's 16,384 slots needed no longer poll: each answer names the peer's newest block, so a second poll asks for the window that ends there.

The first version let any partner's delivery of a member's block restart the wait. Two seeds in 12,000 then kept a node waiting for a withholder, because a peer that was already matched had brought something.

## Later: conflicts of closed slots

A search for a slot's records ends at its `Closed`. The checkpoint now lists each conflict that no `Closed` has followed, so the list follows from records alone and a replay changes nothing.
It covers `parent_root` too, so finished slots no longer wait in memory for their neighbours, which a liar's offers could prolong for ever (five seeds in 12,000).

A restart forgot which comparisons were due. Storing that needs a record, and dead peers would pin it to the start of the log. So a start compares its last 16,384 slots with four partners and with whoever was silent.
A longer cut, with a restart before the comparison, still loses its older part.

The simulator found three more ways to miss a version. Slots left the window between a returned peer's first partial poll and its first whole one. A peer was found silent a round of the sweep after the cut.
And a peer that had only the proof was still catching up when the slot left the window. So a comparison starts three windows earlier for a peer that never answered, counts "catching up" as silence, and takes listed proofs.
