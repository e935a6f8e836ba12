# 3118: a stall still drops whole sets of k:m that came as data alone

Status: fixed

Found by a model testing the fix of [3116](3116-stall-drops-data-alone.md).

**How it showed.** The disk stalled until `memory-limit` was full, while sets of 8:11 came as data alone. The node dropped 29 to 286 whole sets of 14,000 for `pressure`. If one set in 50 had parity, it dropped over 7,000.

**Cause.** Data alone is proved whole only with the set's first parity index. In a stall, only a searched set said where the next one's parity begins. After one that came with parity or was turned away, no later set of its slot could be proved whole.

**Fix.** Every set tells the owner its coding as soon as that is known: from a parity fragment, a search, a peer or the host. The owner hands it to the next set, or keeps it until that one opens.
If the set before never came, the search guesses that all sets since the last known one had that one's shape. The root still proves each guess.

**Not chosen.** A set's row has no room for a parity index, and two more bytes would add 4% to the memory of all rows. So only the ends of runs are kept.

**Tests.** `in_a_stall_data_alone_follows_on_from_a_set_that_had_parity_in_any_order` and `in_a_stall_data_alone_of_one_shape_is_recovered_past_sets_that_never_came` fail without the fix.
`stall_beside_liars.py m=11 parity=50` dropped 7,490 whole sets before it and none after, nor with `shuffle=3000` or `liar=tails`.

**Cost.** One more note to the owner for each set, and one more turn at a shard's lock if the parity does not follow the data's indices. Such a slot takes up to 10 kB more. A search without a hint can fail twice as often, within the same budget.

**What stays.** A set counts as incomplete while nothing shows its first parity index. That takes a slot of mixed shapes, and a set before it that has not come, which section 2 of the contract leaves to parity or repair.
In such a slot it also waits for the sequencer if the set before came in an earlier run, or if the slot has over 1,024 holes at once.
