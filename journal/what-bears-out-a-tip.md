# What bears out a tip

**The problem.** An RPC or an upstream may lag, lead, stall, slow down, come and go. Bugs 662 and 780 to 782 each patched one case, and each patch bred the next. Testers then found seven more: 2201 to 2205, 2211 and 2215. Some want more trust in the tip, and others less.

## The rule

A tip is one source's word at one time. By itself it may only widen the window. Each other use needs evidence, and the more so the harder it is to undo.

| Use | Evidence | If it is wrong |
| --- | --- | --- |
| The window's head | none. It covers the tip, plus the time that the source has not made up since a block last came on time | early blocks get in |
| A slower pace | blocks have come on time at that pace, 10 s apart | the head falls behind the chain |
| A live follower's start | a block. Until then it is the slot after the newest signed one | blocks are skipped in silence |
| A slot's timer, gap or expiry | leaders of over a third of the slots, or else most of the leaders who are heard | the block comes as `late` |
| The window's tail | a third, or else most of those heard, and two whose blocks came on time | blocks are refused, which also hides the error |

A block is **on time** if its first fragment comes within 4 slots (or a quarter of `window-ahead`) of where the source's slot and the time since then put the chain.
A source's slot is as old as the call for it. The time that it has not made up is logged as the tip's age, so it outlasts a restart.

**Most of those who are heard** (`tracker/witnesses.rs`). Each leader says that the chain has run on from its newest slot, and counts by its turns among 1,024 slots. The median is believed, but no further than half a window past the newest signed slot. One leader below a third can't hold the others back.

## What no node can tell

- An RPC that leads, while most leaders that the node hears sign along with it, looks like a sound RPC. A gap can then name coming slots, as in [bug 20](bugs/020-fast-clock-gaps-coming-slots.md). That takes two faults. Waiting for a second leader would never end a slot on a chain with one, which takes none.
- For the same reason a node that hears only one leader keeps its window's tail where it was, since a refused block does not come late.
- While no source gives a tip, slots past the last one end as under a silent host: once most leaders have signed a window later, or a source is back.

## The seeded test

`crates/ledger/tests/pipeline/rpc_tips.rs` runs the real tracker, sequencer and log. It draws the share of leaders heard, early signers, slot lengths, and phases of the RPC, the feed and restarts. It fails for a refused block, a gap for a coming slot, a live start ahead of the chain, and an owed slot that does not end. `SEEDS` and `FIRST_SEED` run more.

It found these in our drafts, which had already passed the testers' scripts:

| Draft | Seeds that failed | Change |
| --- | --- | --- |
| The leaders' word ran on at the fastest pace, with half a window of slack | 1 of 24 | the measured pace, and `window-ahead` of slack |
| Timers started by the raw tip, as in every release. An RPC that led and one early signer gave false gaps | 9 of 300 | they start by the believed tip |
| A restart forgot the RPC's lag | 2 of 300 | the lag is logged |
| Shares were taken over one window, where two liars outweighed ten leaders by chance | 1 of 300 | over 1,024 slots |
| Slots from before a restart counted as just heard, and held gaps back for minutes | 1 of 300 | after half a window they had no say |
| Two liars then outweighed the few leaders heard since the restart | 1 of 450 | those leaders side with the lowest that has been heard since |
| An RPC that led across a change of slot length set a fast pace, by which the leaders' word ran on during a break | 1 of 1,050 | a faster pace counts there only once blocks have borne it out |
| A leader's word went back when its newest slot came to count as early, which restarted the timers | 1 of 450 more | it never goes back |

Since bug 3304, a word runs on at each pace only while that pace lasts. Seeds 0 to 2,099 pass but for 1609 and 1961, which fail in the same way without that change. Each has an early signer's slots in the log, a restart beside an RPC that leads by 600 slots, and then no block for 90 s. With nobody heard since the restart, the old words stop holding the tip back, and a gap names coming slots. Holding it back for good would delay the gaps after any restart on an idle chain. We have not tried that case on real nodes.

## Options not taken

- **Believe a tip that keeps pace with time.** One that is steadily 600 slots ahead does.
- **Believe only blocks that come on time.** A node that restarts gets its window by repair, and where few leaders are heard, the next block may be minutes away.
- **Let signatures set the pace.** Early signers could then move the window.
- **Refuse a live follower until a block comes.** It would miss that block, and wait for ever on an idle chain.
- **Count a lagging RPC as silent.** On a chain that is slower than `slot-ms`, `status` would blame a sound RPC between any two turns that the node hears.

## Cost

Where under a third of the leaders are heard, each tick reads up to 1,024 signed slots and 1,024 leaders more. A live follower on an idle chain is first told a lowest slot below the tip.
