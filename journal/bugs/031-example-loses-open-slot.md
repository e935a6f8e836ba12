# 31: the Python example loses the block that it was reading when it was killed

Status: fixed

**Found by** a model testing the clients.

**How it showed.** The example was killed with half of a slot stored, and the node trimmed that slot or was wiped. It printed `abandoned 1010: lost`, fetched the gap from 1011 on, and never got block 1010.

**Cause.** It only discarded an abandoned slot's ranges, as the manual said to. A `lost` slot is not in the gap beside it, and no `late` comes for a slot that is trimmed or older than the log.

**Fix.** The example asks History for a slot that is `lost`, `diverged` or `expired`, as the Rust fill does. The tables in consuming.md, the cure for `too_old` in api.md, and embedding.md say the same.
The other two programs were read for this mistake. The quick start's says that it ignores missed blocks, and the embedding example promises only the log's blocks and holds no cursor.

**Test.** examples/python/check gives the example a `lost` slot, and was seen to fail with the old example.

**Script.** python_example_loses_open_slot passes with `how=trim` and `how=wipe`.

**Cost.** One History call for each such slot.
