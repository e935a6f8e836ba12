# 60: a node gets an equivocated block and never its proof

Status: fixed

Found by three models: one checking a record of clients' requests, one testing peers, and one testing the known limits.

| Script | Cause | Fix |
| --- | --- | --- |
| `outage_block_without_proof.py` | A list for peers read a slot only as far as its `block`. A proof between that and `Closed` was known only while the slot was cached. | Lists read on to `Closed`, and use no cached index that was read less far. |
| `short_version_proof_stays.py` | A rival was seen only if both sides had an id. An offer whose indices were all held was dropped. | A whole block that ends where the log has a set without an end marker is a rival, and its last set is fetched. |
| `conflict_goes_unreported.py how=long_cut` | A start compared only 16,384 slots. | It compares the whole log with its first partners, the newest slots first. |
| the same with `child=1` | A proof that was found behind the window was passed to nobody. | Each answer to a poll names one such proof: the newest half of the time, and otherwise any. An asker that lacks it compares a page from that slot on. |
| `how=wiped` | A fill gives slots from before the log, by History, which had no place for a proof. | A History's block comes with the proof that any listed source has, and a fill gives it as a `conflict` before the ranges. |

## Options

- Keeping every conflict in the checkpoint would make lists cheaper than reading on. But that list is bounded, and released logs lack the entries.
- Pushing a late proof to the partners once misses whoever is away, and about one node in fifty of a large cluster, which is nobody's partner. Naming it in polls goes on for as long as the log has it,
  and needs no new message: an answer could always name two slots outside the poll, and older versions ignore this one.
- For a wiped node, logging the proof of a slot from before the log would have History touch the event stream.
- A fill gives the conflict before the ranges, so that it comes exactly once.

## Tests and runs

`a_proof_that_came_after_its_block_is_listed_for_as_long_as_the_log_has_the_slot`, `a_whole_version_that_is_shorter_than_the_sets_held_is_reported_by_all`,
`a_start_compares_the_whole_log_and_its_newest_blocks_first`, `a_proof_that_one_node_finds_behind_the_window_reaches_the_others`, `a_history_gives_the_proof_that_a_peer_has_with_the_block` and
`the_conflict_that_comes_with_a_block_is_given_before_its_ranges`. All five cases pass.
Each new test was seen to fail with its defence taken out, and `testing/planted/faults.toml` has that fault.

## Cost

A page of 64 old slots reads the records' metas of one more window, about three times as many by arithmetic. A start lists the whole log at four peers, within their rate limit.
`BlockPart` and the Rust `FetchedBlock` have a new field, `conflict`. The log and the peer protocol are the same.

## What the fix broke

`fill_resume_skips.py` failed: a fill that resumed above an equivocated parent fetched that by its id, and so lost the `conflict` that an unbroken fill gives. It now asks History for the conflict of such a parent, at the cost of
moving that one block twice. Giving the conflict opens the slot in the cursor, so that a resume does not give it again. `a_parent_that_is_fetched_by_its_id_brings_its_conflict_once` failed before that.

A model testing the fix then got one conflict twice from a fill: with History's block, and again when the node's own survey logged it. So giving it before the ranges was not enough for "exactly once".
The fill's cursor now keeps the slot and kind of the 32 highest conflicts that History gave, and the fill leaves out the log's first of each. Below those, the log's has `maybe_had`.
They follow the cursor's other fields, and only if there are any, so the cursors of 0.5.0 are read as they are. Each costs about 20 characters.
Having History leave out the proofs of slots that the log covers would need no state, but nothing says that the log will ever get such a proof.
`a_conflict_that_history_gave_does_not_come_again_from_the_log` and `a_conflict_that_the_fill_may_have_given_and_forgotten_has_maybe_had` failed before that.
