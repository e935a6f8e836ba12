# 4: `SubmitFragments` answers Ok and discards the block

Status: fixed

**Found by** two models, one checking its record of clients' requests and one following up leads from reading.

**How it showed.** A leader got Ok for every set, and no node ever logged the block. There were three ways: a trim had closed the slot inside the window, a lower root had brought a closed slot back into it, or the call waited on a full disk until its slot had left the window.

## Cause

The call checked the window's bounds and the signatures before it queued the fragments. The workers then only counted what they discarded (`slot_closed`, `too_old`), and nothing carried that back.

Reading found a fourth way. The sequencer refuses a slot of a gap that no longer wants a late block, but told the owner so only after the slot's first report. The owner took the fragments, and the sequencer dropped their sets.

## Fix

- Before it queues anything, the call asks the owner whether a fragment's slot is closed. If so, it is `invalid` and nothing is taken.
- After each step on the host's fragments, the worker asks the owner whether it has each one, and sends back those that it lacks. They give the new refusal `partly_taken`.
- In both cases a fragment whose set is in the log, under the same root, counts as had. So a repeat of a finished block is still Ok after its slot has closed.
- The sequencer tells the owner of unwanted gaps at each start and trim.

A fragment that conflicts with a known set is still Ok: the node takes it as evidence, and reports the conflict.

## What was not done, and why

Returning each packet's outcome was suggested. A step also settles siblings from the unverified queue and packets that were put aside, so its counts are not the call's, and `too_old` would refuse a repeat that the owner holds. Asking the owner what it has is exact.

Asking the sequencer would be more direct than asking the owner, but its thread waits for the disk, and a leader's set must not.

Taking a closed slot's block by the late path would be kinder than a refusal. It needs the whole block at once, and hosts submit set by set.

## Tests

These failed before the fix, each on an Ok:

- `a_closed_slot_refuses_all_but_the_fragments_that_the_log_has`
- `a_slot_that_a_trim_has_abandoned_refuses_its_block`
- `a_gap_from_before_the_log_begins_refuses_its_block`
- `a_submission_whose_slot_leaves_the_window_while_it_waits_is_partly_taken`

The scripts `submit_after_trim_discarded` and `submit_ok_then_discarded`, both ways, pass on real processes.

## Cost

Each submitted fragment is parsed twice more and looked up twice, 256 under one hold of the owner's lock. Packets from the network are not touched. The API has one more refusal, which the Rust client of 0.5.0 shows as `Invalid`, with the new text.

A set that was taken can still be lost with its slot, to a trim or a conflict that comes later. The slot's `abandoned` tells of that.
