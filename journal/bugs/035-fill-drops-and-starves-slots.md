# 35: a fill asks for a passed-over block only after hours, forgets missing blocks, and stops in mid-block without a word

Status: fixed

**Found by** a model trying the known limits on real processes.

**Missing blocks were forgotten.** Of 300 runs that History could not give, the lowest 143 never came. The fill dropped what its cursor had no room for. It now keeps 32,768 runs in memory, and
writes the highest 128 to the cursor. A fill that resumes still knows only those. Merging old runs into stretches, as the report proposed, would keep them, but a stretch also covers blocks that
the stream gave, of which the fill has no record. It would give those twice.

**A half-given block just stopped.** A slot that has had its `gap` can't end again, and a `late` needs the parent, which the cursor lacks for a block from History. So the fill gives a `drop` with
the reason `unavailable`. That event already means "let go, and can still be completed", and consumers already do nothing on it. The slot stays wanted, and its ranges go on if the block turns up.

**Hours for a passed-over block.** The fill asked for one such run after each pause, and the pause grew to 256 s. Now one call names all the runs, in the new field `again`, at least every 48 s. The node only lists those slots and fetches what it finds.

| Option | Cost a minute for 96 runs | Verdict |
| --- | --- | --- |
| An ordinary call for each run | 96 searches of the cluster, and up to 3,000 blocks read for their parents ([128](128-fill-downloads-for-ever.md)) | Twenty times the chain's own rate. |
| One ordinary call over the whole span | Every block between the runs | As bad. |
| The node only says which runs a peer lists | One request to each peer | One liar could list them all, and bring the first option back. |
| The node gives the listed blocks, and no verdict | One request to each peer | Chosen. |

A node of 0.5.0 ignores the field, and answers for one run as before. The pause is at least six times the last call's length, so among 2,500 members, where a search takes 40 s, it stays at four minutes.

**Tests.** `a_running_fill_forgets_no_missing_block_and_its_cursor_stays_small` and `a_half_given_block_that_nobody_has_any_more_is_told_of_and_goes_on_if_it_turns_up`, and `a_passed_over_block_comes_within_a_minute_of_its_holders_return_under_many_skipped_slots`. Each was seen to fail with its fix taken out. `looking_again_asks_each_peer_once_for_many_runs_and_reads_no_other_block` holds the cost.

**Scripts.** fill_forgets_missing_blocks, fill_stops_in_mid_block and fill_asks_for_fork_after_hours pass.

**Cost.** A fill can give `drop` with `seq` 0. On a node of 0.5.0, its calls for skipped slots come five times as often.
