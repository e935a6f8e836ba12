# 102: `slot` calls delivered blocks open, tells of another chain's, and loses its summaries to one read error

Status: fixed

**Found by** three models, testing the operator's tools, the disk and leads from reading.

**How it showed.** Blocks that a trim took before they were summed up were "still open" for good. After `log/` alone was deleted for a new chain, `slot` gave the old chain's block. One EIO at a start ended the summaries for the whole run.

## Cause

A summary without an ending was shown as open, though only closed slots are stored and a trim closes its slots. Nothing compared the summaries' chain with the log's. Any error ended the summaries' task.

## Fix

Only a slot whose records are all in the log can be open. Otherwise the first source with an ending counts, and with none the slot is `forgotten`. Summaries of another chain are left out, with a warning. After an error the task opens its store again, after 2 s and then twice as long each time, up to 10 minutes.

## Tests

`a_delivered_block_is_never_called_open` and `the_summaries_of_another_chain_are_not_told_and_new_ones_follow_once_they_are_gone` failed before the fix.

Scripts that pass on real processes: `slot_calls_block_open`, `slot_says_open_after_trim`, `slot_tells_of_other_chain` and `summaries_stop_on_read_error`.

## Cost

None.
