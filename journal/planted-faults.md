# Showing that the checks can fail

## The problem

A suite that always passes proves nothing until a real fault makes it fail. Twenty faults were first planted by hand at e34ed5f,
and all were caught. But that says nothing of any later commit, and nobody else could repeat it.

## The decision

Each fault is now an exact replacement of text in [planted/faults/](../testing/planted/faults), and
[planted/run.py](../testing/planted/README.md) tries them all in about 20 core-minutes. Patch files would break whenever a
neighbouring line changed. Switches compiled into the product would ship the faults.

Each fault names the tests that must fail, and all of them must. Running every suite would take far longer, and any flaky
test would count as a catch. A text that is not found, a compile error and a hang are errors, never catches.

## The faults

All 26 are caught. "Simulator" is its quick batch of 200 seeds.

| Planted fault | Test that fails | Simulator |
| --- | --- | --- |
| Deliver before the sync | `crashes_in_quick_succession` | yes |
| No sync when a log is opened | `kill_at_every_step` | yes |
| Blob checksums ignored | `a_flipped_bit_is_harmless_or_named` | yes |
| Skip the re-encoding's check against the root | `a_lie_in_one_parity_fragment` | yes |
| The top of a later fragment's proof unchecked | `every_flipped_byte_is_refused_whatever_is_held` | yes |
| Keep a set without a good signature | `bogus_set_keys_leave_nothing_behind` | yes |
| No single owner: a thread keeps what its socket gets | `packets_on_the_wrong_socket_still_reach_their_owner` | it has no threads |
| Waiting sets released only one at a time | `reordered_chains_leave_no_backlog` | yes |
| No chain check | `two_versions_are_never_spliced_into_a_block` | yes |
| `parent_root` abandons the child | `a_wrong_parent_root_is_reported_in_either_order_and_abandons_nothing` | yes |
| Evict the newest | `the_oldest_sets_of_all_owners_go_first_whatever_their_slots` | yes |
| Drops under pressure go unreported | the same | yes |
| A dropped set counts as done | `a_dropped_set_keeps_its_root_and_what_it_relayed_and_can_still_complete` | yes |
| A dropped set forgets what it relayed | the same | yes |
| Owners forget logged sets at a restart | `no_logged_set_is_recovered_or_delivered_again` | yes |
| A failed set is tried again after a restart | `a_failed_set_is_never_tried_again_not_even_after_a_restart` | yes |
| Forget ended slots at a trim | `ended_slots_stay_ended_after_their_records_are_trimmed` | yes |
| Trim an open slot without abandoning it | `trimming_abandons_an_open_slot_and_a_far_slot_shuts_out_no_other` | yes |
| A cursor's mark ignored | `after_a_wipe_each_slot_goes_on_from_where_it_was` | yes |
| Slots expire by the wall clock alone | `a_jump_of_the_clock_expires_nothing_until_it_has_lasted_a_window` | yes |
| Ready before catching up | `a_wiped_node_is_ready_only_once_it_has_every_block_and_proof` | yes |
| Peers are served while catching up | `a_node_that_is_catching_up_gives_peers_of_the_last_release_nothing` | it has no TLS server |
| An unlisted key is served | `only_a_listed_key_of_the_same_chain_is_served` | it has no TLS server |
| A fragment is relayed again when its set is recovered | | yes |
| A peer's false offer is asked for without bound | | yes |
| A block that can never complete is polled for without bound | `a_block_that_nobody_can_finish_costs_a_few_polls_and_still_completes_later` | it does not count polls |

Rows six to eight remove the defences against the three failures at scale: bogus keys, racing threads and reordered
chains.

## What it taught

The simulator first missed four faults that it should have caught.

| Fault | Why it was missed | The mend |
| --- | --- | --- |
| Forget ended slots at a trim | Runs were too short: the records that close a slot were still in the log at each restart. | One run in ten wraps a tiny log twice within the window. |
| No sync when a log is opened | The simulated disk's durable write synced the whole file, so a restart's first commit also saved what the killed run had left. And the power went only after that commit. | A durable write saves only its own bytes, as `RWF_DSYNC` may. The power goes at any step of the restart. |
| A failed set is tried again | Only recovered sets were held to "once". | Failed sets are too. |
| Slots expire by the wall clock alone | Any expiry counted as blameless. | Each is held against the simulator's own record of the clock. |

One failing seed in 200 is luck, and the next change to the product can take it away. So the rare ones were counted:

| Fault | Failing seeds of 400, before | After | The change |
| --- | --- | --- | --- |
| Forget ended slots at a trim | 5 | 53 | A lone node's run ends with a replay of everything, a restart and another replay. |
| A failed set is tried again | 10 | 82 | the same |
| A dropped set counts as done | 2 | 6 | the same |
| A false offer asked for without bound | 1 | 4 | A liar keeps to one story, and every connection that ends with a request unmet counts as a try. |

The last two are still thin. If one is missed, try it on more seeds before looking for a cause.

"Relayed again at recovery" passed both tests that are named for relaying once, `a_standalone_node_forwards_each_authentic_or_recovered_fragment_once`
and `the_one_missing_fragment_counts_after_any_flood_and_each_is_relayed_once`. It shows only in a set that holds more than k
positions when it is recovered.

## After the redesign

Of 49 faults, the first run caught 44, in 44 core-minutes. Four of the five misses have been mended, and were then caught:

| Fault | Why it was missed |
| --- | --- |
| an open slot is trimmed without being abandoned | The test restarted first, and a start now closes trimmed slots. |
| a false offer is asked for without end | No quick seed lasts for five tries any more. It has a test of its own. |
| sets are reopened without end | The sequencer bounds the same events a second time, so more packets did not help. The fault was taken off the list. |
| a link outlives its unlogged slot | The restart replayed the child's block, which named the parent afresh. |
| overlapping sets are relayed without bound | Its unit test failed, but one of the search's attacks that was also named for it stayed within the bound. |

## Version 0.4.0

At 4c2422b, 144 of 145 faults failed every test named for them. `parent-root-abandons-the-child` failed the seeds, but not its pipeline test. The sequencer now reports a `parent_root`
on a path that can't abandon, so the planted line no longer reaches that test, and it was taken off the fault's list.

## Version 0.5.0

Two entries had gone stale unnoticed, so `run.py --check` now looks for every text and test without compiling, and CI runs it. A test that fails unplanted now spoils only its own faults.

At 8faadc0, 233 of 245 faults were caught, in about 70 minutes of eight-core machines' time. The 14 new ones for what operators see were all among them. Each of the other twelve was mended, and all but the last were then seen to be caught:

| Fault | What was wrong | The mend |
| --- | --- | --- |
| `reports-have-no-pace`, `conflicts-cost-nothing` | The test's bound had been raised to 8,300 events, and its liar sent only 7,500 | The liar sends twice as fast |
| `every-stall-polls-every-partner` | A new rule for a slot's first set now covered both of the test's cases | A third case, with a hole after a whole set |
| `a-slow-sync-makes-a-slot-dear` | No test of the pipeline failed with it any more | A test of the fair queue itself |
| `saved-up-sets-pay-for-their-ranges` | The search's attack now stays within its bound without the defence | A test of the burst: 273 events at once, and 401 with the fault |
| `a-job-is-answered-before-its-state-is-durable` | `flush` asks until the ledger is idle, so it can't show an early answer | The test counts heartbeats while the disk hangs. It must do so before its other hangs, which turn overlapping off |
| `unread-schedules-count-as-absent` | The small file that it asked about can be read first | It asks about the large one |
| `a-start-reads-every-schedule` | Its test failed unplanted, by the same order of reading | It waits for both files |
| `backlog-has-no-rate` | Its test failed unplanted | The product was fixed in b98e228 |
| `a-peers-set-needs-no-signature` | It was planted in `check`, and transfers now call `check_all` | Moved |
| `gro-batch-taken-for-one-packet` | The edit no longer compiled | Rewritten |
| `owners-forget-logged-sets-at-a-restart` | Its pipeline test failed, but the quick seeds passed. The cause was not looked for | The seeds were taken off its list |

The seven faults that were added after 8faadc0 were tried at c028831 or 99bbbe8. `a-late-schedule-skips-the-comparison` was missed: in its seed, a later jump of the clock now starts the same comparison. It has a test of its own.
That one and the heartbeat's were planted by hand after their last mend. The other 233 were not run again.

## Version 0.7.0: only the faults that guard a promise

The list had grown to 413 faults in one file, which changed in 62 of 263 commits. Most pinned the text of one mechanism, so any redesign broke them, and the list was too slow to run whole.
It now has 63, in one file for each of 16 crates. Each breaks a promise, and 24 of them must also fail the simulator's seeds, which outlast a redesign.
No test was removed. The faults that older entries of this journal name are in `testing/planted/faults.toml` at 5aab8417.

The first runs showed that four of the 63 had decayed, though `run.py --check` passed:

| Fault | What was wrong | The mend |
| --- | --- | --- |
| `fork-hides-a-consumers-hole` | Its edit called a function that was gone | Rewritten |
| `a-client-stays-with-a-node-that-hangs` | Missed. The client's search for a better node is a second defence | It takes out both |
| `a-false-list-covers-its-slots` | Missed. By reading, History's last round still finds the block, but out of order | It names the test of that order |
| `a-job-is-answered-before-its-state-is-durable` | Missed. By reading, its test sees it only if commits happen to overlap when the disk hangs | Replaced by `an-unstored-root-gets-ok`. That defence still lacks a test that always sees it |

One more attempt gave no verdict: on four crowded cores at low priority, the unplanted seeds ran into the runner's limit of five minutes.

At 59a9f920, `testing/planted/run.py` printed **63 of 63 caught**, after its 61 tests had passed with nothing planted. It took 8,013 core-seconds, in 19 minutes.
