# Showing that the checks can fail

A suite that always passes proves nothing until a real fault makes it fail. Twenty faults were planted at e34ed5f,
one at a time, each as an edit of a line or two. The tests of `fragment`, `log`, `ledger`, `stream`, `node` and `sim`
were then run. All twenty were caught.

| Planted fault | Tests that failed | Simulator (200 seeds) | For example |
| --- | --- | --- | --- |
| Deliver before the sync | 19 | yes | `crashes_in_quick_succession` |
| No sync when a log is opened | 2 | no | `kill_at_every_step` |
| Blob checksums ignored | 10 | yes | `a_flipped_bit_is_harmless_or_named` |
| Skip the re-encoding's check against the root | 5 | yes | `a_lie_in_one_parity_fragment` |
| The top of a later fragment's proof unchecked | 2 | yes | `every_flipped_byte_is_refused_whatever_is_held` |
| Keep a set before its signature is checked | 13 | yes | `bogus_set_keys_leave_nothing_behind` |
| No single owner: a thread keeps what its socket gets | 6 | no | `a_set_sent_from_16_threads_to_16_owners_is_recovered_once` |
| Waiting sets released only one at a time | 17 | yes | `reordered_chains_leave_no_backlog` |
| No chain check | 4 | yes | `two_versions_are_never_spliced_into_a_block` |
| `parent_root` abandons the child | 2 | yes | `a_wrong_parent_root_is_reported_in_either_order_and_abandons_nothing` |
| Evict the newest | 3 | yes | `the_oldest_sets_of_all_owners_go_first_whatever_their_slots` |
| Drops under pressure go unreported | 4 | yes | the same |
| A dropped set counts as done | 2 | yes | `a_dropped_set_keeps_its_root_and_what_it_relayed_and_can_still_complete` |
| A dropped set forgets what it relayed | 2 | yes | the same |
| Owners forget logged sets at a restart | 6 | yes | `a_clean_stop_lists_incomplete_sets_and_a_restart_repeats_nothing` |
| A failed set is tried again after a restart | 1 | no | `a_failed_set_is_never_tried_again_not_even_after_a_restart` |
| Forget ended slots at a trim | 4 | no, then yes | `ended_slots_stay_ended_after_their_records_are_trimmed` |
| Trim an open slot without abandoning it | 4 | yes | `trimming_abandons_an_open_slot_and_a_far_slot_shuts_out_no_other` |
| A cursor's mark ignored | 7 | yes | `after_a_wipe_each_slot_goes_on_from_where_it_was` |
| Slots expire by the wall clock alone | 2 | no | `a_jump_of_the_clock_expires_nothing_until_it_has_lasted_a_window` |

Rows six to eight remove the defences against the three failures at scale: bogus keys, racing threads and reordered
chains.

## What it taught

The simulator missed "forget ended slots at a trim", one of the faults it was built for. Its runs were too short: the
records that close a slot were still in the log at each restart, so the forgotten checkpoint never mattered. One run
in ten now wraps a tiny log twice within the window, and catches it.

Its other four misses are by design or harmless to its checks. It has no threads. A failed set that is tried again, or a slot
that expires early, costs time and breaks no rule that it holds events against. Why it misses the missing sync at opening
was not looked into; the log's own tests crash at every step and catch it.
