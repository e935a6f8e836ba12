# 132: `--out` leaves a partial block

Status: open

Found by a model testing the clients.

**Trigger.** The disk fills during `history --out` or `fetch --out`.

**How it showed.** A partial file stays under the block's name.

**Cause, by reading.** The file is written in place (keelway/src/commands/fetch.rs).

**Proposed fix.** Write it whole or not at all, as `replay` does. Nobody has tried it yet.

**Test.** `out_leaves_partial_block.py`, in testing/known-issues/scripts. CI runs it and expects it to fail.
