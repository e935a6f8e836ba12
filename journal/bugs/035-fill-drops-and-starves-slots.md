# 35: a fill asks for a passed-over block only after hours, forgets missing blocks, and stops in mid-block without a word

Status: open

The last two are fixed. The first is not.

**Found by** a model trying the known limits on real processes.

**Missing blocks were forgotten.** Of 300 runs that History could not give, the lowest 143 never came. The fill dropped what its cursor had no room for. It now keeps 32,768 runs in memory, and
writes the highest 128 to the cursor. A fill that resumes still knows only those. Merging old runs into stretches, as the report proposed, would keep them, but a stretch also covers blocks that
the stream gave, of which the fill has no record. It would give those twice.

**A half-given block just stopped.** A slot that has had its `gap` can't end again, and a `late` needs the parent, which the cursor lacks for a block from History. So the fill gives a `drop` with
the reason `unavailable`. That event already means "let go, and can still be completed", and consumers already do nothing on it. The slot stays wanted, and its ranges go on if the block turns up.

**Still open: hours for a passed-over block.** The fill asks for one such run after each pause, and the pause grows to 256 s. The plain cure is a round over all runs each minute. It was not built, because of what
[128](128-fill-downloads-for-ever.md) measured: a History call that finds nothing downloads up to 32 whole blocks to read their parents. 96 runs a minute would be 3,000 blocks a minute for each fill, twenty times the chain's own rate.
History must first read parents without the blocks, or tell the fill when a peer has come back.

**Tests.** `a_running_fill_forgets_no_missing_block_and_its_cursor_stays_small` and `a_half_given_block_that_nobody_has_any_more_is_told_of_and_goes_on_if_it_turns_up`. Each was seen to fail with its fix taken out.

**Scripts.** fill_forgets_missing_blocks and fill_stops_in_mid_block pass. fill_asks_for_fork_after_hours is untouched.

**Cost.** A fill can give `drop` with `seq` 0.
