# Checks that were loosened after they failed

A model that read the history up to 6c29d806 listed checks that had been weakened in place of a fix. This is what became of each.

## Put back or tightened

| Check | How it had been loosened | Now |
| --- | --- | --- |
| The simulator's check of expiry | It skipped every liar's slot that had a torn set (a52838c6) | Such a slot may end early only while a peer's block is being logged in its place. That block's `late` or `conflict` must follow, unless the node stops |
| The simulator's check of early ranges | It excused any range whose set was trimmed (64a7a540) | It does so only if the set has left memory too, and only in runs with a full disk. The node then has no bytes to give, as with a torn set |
| The simulator's check of events' numbers | After rot it excused any number that it did not know, once any slot had been torn | It reads the events from the rotten log, and excuses only those of a torn slot. Seeds 708767 and 709714 had shown that it forgot those slots |
| The test of a flood at one steered socket | It called `tend` itself | The old check was back already |
| Bug 92's script | It cut the members off from each other, which hid bug 930 (7ecde89d) | Bug 930 is fixed, and the cut was gone already |
| `a_failed_sync_stops_the_node_and_delivers_nothing` | It took `lost` and `late` for the block (1800850e) | That is right for a subscriber that meets the torn set. One that starts after the set is back must get the ranges, as in the old check |
| The test of a loop of observers | It had "at most" for exact counts, and left out node 0 (0431d110) | Nodes 1 and 2 have their exact counts. Node 0 sends nothing twice, and all that node 3 does not. Node 3 may send half, since node 1 shares out its stripes until the loop has shown |
| The scripts' checker | It took any `parent_root` (0a551cc3) | It takes one only if the slot or its parent has two versions |
| The tests of an RPC that lags | They first waited out the first tip's trial (2d225af5) | `an_rpc_that_falls_behind_from_its_first_answer_on_costs_no_block` does not wait |
| The test of catching up's pace | 500 MB/s for 600, and 6 s to settle for 3 (afd67f15) | 600 MB/s and 3 s, but for the two cases below |

None of these needed a change to the node.

## As strict as before

- **Bug 18's script** has a limit of 1,550 MiB for 1,500, since part of the limit is now kept for fetched blocks. It still waits for 44 segments.
- **Bug 22's script** passes over a round in which the log reuses its files and never stalls. It still needs six stalls, and fails if the node neither delivers nor reports one.
- **Bug 127's script** waits 20 s for 12. It waits for the event that must not come, so that is stricter.
- **The audit** waits up to 90 s for a full disk to show, but only while the node goes on logging in files that it had prepared. A node that logs nothing still has 30 s to say so.

## Still weaker

- **The pace over a path of 80 ms** has 6 s. With 3 s, the link's queue is 1.5 s at 12 MB/s, and 365 ms at 125 MB/s, against a limit of 50 ms. That is [bug 860](bugs/860-catching-up-fills-the-link-at-first.md).
- **The audit allows 2 s more for an ending after a cut** (6448d006). Timers run for 2 s into a cut, and get that time back, or a slot could end before any peer had been asked. All slots share one clock, so one whose timer starts within those 2 s ends late too. A fix needs a clock for each slot, and was not tried.
- **Bug 127's script cuts the holder off until the conflict is read** (98696e4e). A fill finishes a block that it has begun, as [that bug's file](bugs/127-block-after-conflict.md) explains.
- **The pinned seeds** of testing/sim/tests/seeds.rs mostly pass without the fixes that they were pinned for. Each fix of the node now has [a direct test](#the-pinned-seeds).

## The pinned seeds

Any change moves a seed's course. So each fix was taken out in turn, and its seeds and the direct tests around it were run. Only seed 5683 still fails without its fix. The seeds stay, as plain runs.

| Seeds | Fix | What was taken out | The direct test that then fails | That test is |
| --- | --- | --- | --- | --- |
| 28793 | bf8ad3a6 | `is_far_over_limit` in `Ledger::begin`, and by itself in `may_overlap` | `a_log_that_is_far_over_its_limit_takes_no_set_and_overlaps_no_commit_until_it_has_trimmed` | new |
| 10131, 17110 | 0ddb5725 | `lost_below` in `move_floor` | `the_floor_becomes_final_though_an_offer_holds_the_windows_tail` | new |
| 9321 | f827742c | comparing again after a jump of the window | `the_blocks_of_an_earlier_run_are_compared_again_once_a_wrong_clock_is_back` | new |
| 1899 | f827742c | comparing again once the schedule has come | `the_blocks_of_an_earlier_run_are_compared_again_once_their_schedule_has_come` | old |
| 13773 | pinned in e8b708bf | `awaits` in `note_delivery` | `a_matched_peers_delivery_buys_a_withholder_no_second_wait` | old |
| 95154 | 99bbbe87 | offers within the window, in `judge_readiness` | `a_node_waits_for_surveyed_blocks_that_its_window_has_moved_over` | new |
| 20967 | f31a2d33 | the current slots in `skip_slots_before` | `a_trimmed_slot_that_is_still_under_way_is_lost_and_in_no_gap` | old |
| 5683 | 87390f62 | the closed commit in `has_unwritten` | `a_closed_commit_is_written_though_it_holds_only_a_checkpoint` | old |
| 3860 | c6a4a0b4 | `settle` in `take_set`, and by itself in `Ledger::tick` | `a_parked_slot_is_judged_in_the_step_that_mends_it` | new |

The first drafts of the first and last tests passed without their fixes too. The last looked only after a commit, which settles every slot anyway.

Seeds 54120, 51256, 57008, 25092 and 14108 (2d9c8e17) and 4340 (a52838c6) were pinned for changes to the simulator's own checks and host. They have no fix in the node, and were not run without those changes.
Seed 6277 passed without its fix, and its bug 931 has since been fixed with direct tests.

Seed 972064 failed on a wrong check. A dawdler had restarted, and only two honest peers and a boaster answered its first polls. The contract gives the boaster 30 s, and the check came after 27.
A dawdler now has the same 36 s as an honest node. A model that read the change found it justified but looser: that time starts only after the earlier waits, so this seed got 63 s in all. Now each dawdler also has a clock of its own, of 36 s from the storm's end, which only its own sets and proofs renew. Seeds 0 to 7999 pass. `a_boaster_holds_a_start_for_only_30_s_if_the_third_honest_peer_is_silent` has the case.
To try the silent peers again would end that wait sooner, but among many dead peers it would take turns from those that have answered, so we did not build it.

## Loosened since

A model that read these changes found each looser than before. Only one part has been mended: at a start, an unrelated conflict could hide an expiry (e47bf68d). Now only a slot that a conflict ended is excused.

| Commit | Check |
| --- | --- |
| 674bdf85 | Two tests of History keep their times only for a fill. A whole call may take 22 and 28 s, up from 2 and 4, which is the cost of [bug 3602's](bugs/3602-history-forgets-a-slow-peer.md) fix |
| f69d34a9 | The simulator allows `maybe_had` for a liar's replaced version |
| e47bf68d | It asks for no early range of a torn set |
| 3da3a982, ac4c5e9a | On a rotted disk, it allows one `lost` for a slot of which no range came |

## After the guesses were deleted

Many tests changed with the contract. A model that had written none of them read about 150, and found these looser than it allows. All were restored:

| Check | What had slipped |
| --- | --- |
| `far_lag_names_missed_slots.py` | Four times the memory, a shorter flood, and no bound of 6.4 s |
| Four scripts about RPCs | They were deleted with the trials, but guarded promises that stand |
| The simulator's order of a fetch's end and its view | It was changed to the order that passed ([bug 8013](bugs/8013-three-failing-seeds.md)) |
| `slow_catch_up_consumers.py` | Its control excused `too_old` |
| `a_block_that_a_late_set_frees...` | It took batches in any order |
| `a_subscription_outlasts_every_trim...` | It was deleted with subscribers' places |

The audit's exception for far subscribers is gone. The recorded check of entries no longer asks for order, or for no skipped batch, since a lost set now holds back only its own batches.

Two checks that were new in this release were loosened too. The simulator of whole nodes does not hold a start to the blocks of stopped members, since a member that refuses connections counts as down and not as silent. And the cap of 100 calls in 10 s to an RPC that never refuses went with bug 9210.
