# 213: after a wipe, a fill spends minutes on skipped slots, and peers trim the missed blocks

Status: fixed

**Found by** a model checking a record of clients' requests. 0.5.0 has it too.

**How it showed.** One slot in ten was skipped. A fill resumed on an empty node after 70 slots. Up to all 35 missed blocks never came, though two peers held them for 400 slots more.

**Cause.** After a change of log, the consumer gets a `gap` for each old hole, since the missing block may descend from it. The fill asked for those first, one call each, and each call read up to 64 whole blocks to show that its slot was skipped.

**Fix.** With four or more runs to ask for, one call first takes the listed blocks of them all, by the `again` of [35](035-fill-drops-and-starves-slots.md). Blocks still come oldest first. Each run that is left then gets its own call.

Asking for the highest run first would give up the order of slots. Reading only a block's first set for its parent would make every call cheap, but that set is not tied to the id, so a lying leader and peer could hide a missing parent.

**What the fix missed and broke.** A model testing it found three faults. If the holder was away for that one call, the blocks starved as before. So all unasked and missing runs are now looked at again between their calls, every 2 s or six times the last look's length.
And each skipped slot inside the outage got a call of its own, so the node fetched the outage eight times over. A slot that a given block's link passes over now counts as passed over by History.
Past 512 such runs the fill also forgot the lowest, with a missing parent among them. A parent that such a block names now counts as missing (`a_parent_that_a_look_has_not_found_is_not_forgotten_among_many_skipped_slots`).

**Test.** `the_blocks_of_an_outage_come_before_each_skipped_slot_below_it_has_had_a_call`, seen to fail with its planted faults. `fill_starves_behind_skipped.py`, `fill_starves_after_holder_blip.py` and `fill_refetches_outage.py` pass.

**Cost.** More calls that only list. The calls for the old skipped slots still read their 64 blocks afterwards, and a node of 0.5.0 ignores `again`.
