# 28: after 96 skipped slots a false `gap` names a delivered block, and a fill gives it again

Status: fixed

**Found by** models testing the clients and the operator's tools. The `gap` alone was a known limit.

**How it showed.** A block named a parent from before the last 96 skips. The consumer got a `gap` for that parent, whose block it had. A fill then gave the block again and
reported it, which put its own parent in doubt, and so on back to the consumer's start. It happened on an unchanged log too, and at once with a cursor of 0.3.0.

**Cause.** A cursor that forgets holes owes a forgotten parent "in doubt". That doubt went out as a plain `gap`.

**Fix.**
- A doubt is a loss of its own kind (`Loss::Doubt`). Before telling one, the subscription asks the log. If the log has ended the slot and the consumer gets that log's endings, there is nothing to tell.
  If the log has never changed and has no ending of it, the slot was a hole, and the `gap` is certain, so a fill fetches it.
- What is left goes out as a `gap` with the new field `maybe_had`, and a fill passes it on.

**Why a bounded cursor can do no better.** Take two consumers whose chains differ only in whether old slot P had a block. There are 2^n such histories over n slots, so for a long
enough chain two of them have the same cursor. Move both to a wiped log, and let a block name P. One is owed a `gap`, and the other must get none, and the node sees the same thing in both cases.
Silence would hide a hole from the first, and a plain `gap` would lie to the second. So the event must say that it does not know.

**Options.** The archive could answer for any slot that is kept, but a fresh one reads a whole window's records, and a leader can cause a doubt in each of its slots. The newest checkpoint
and one segment's records cost what a subscription's start does, and also know trimmed slots. They are exact for the newest 2,048 runs of slots. Older ones stay in doubt.
Remembering 128 holes would have passed the script and fixed nothing.

**Tests.** `an_unchanged_log_says_how_a_slot_ended_that_the_cursor_has_forgotten`, `on_another_log_the_gap_for_a_forgotten_slot_says_that_it_is_in_doubt` and
`a_gap_in_doubt_is_passed_on_and_not_filled`. Each was seen to fail with its fix taken out. `a_parent_in_a_hole_that_the_cursor_has_forgotten_is_named_on_another_log` now expects the mark.

**Scripts.** fill_gives_block_twice `how=same` and fill_backlog_repeats_blocks (three times each) and fill_walks_back_after_upgrade pass. With `how=wipe` no block comes twice, but the script
counts the one marked `gap` as a fault. A copy that excuses only a marked gap, and only after the wipe, passes, and fails on 0.5.0.
`a_fill_gives_no_block_twice_and_marks_a_gap_only_for_a_parent_that_it_has_forgotten` replaces that case, on real processes. It allows one marked gap, of that one slot, and none while the cursor still remembers it.
The parent lies in the cursor's first run of slots, which a cursor could keep apart from the filled holes. That would pass the script, and help no consumer that has run for an hour.

**Cost.** `Gap` has a new field, so Rust code that builds one or matches all of its fields must name it. A fill of 0.5.0 ignores the mark, and a node of 0.5.0 sets none.

**The checker.** The fix had it excuse any marked gap once a consumer had over 64 runs of blocks, which a model testing the fix found too lax. It now excuses only one that begins below the newest 64 runs, after a change of log or past 2,048 runs, and never one over an open slot.
