# 231: the Python example keeps a stranger's block, and ignores the true one

Status: fixed

**Found by** a model that checked a record of clients' requests.

**How it showed.** A wrong schedule let another key sign a whole block. After the correction the stream named the true block, and the example's file kept the stranger's for good.

**Cause.** The example skipped a `late` if it had any block of that slot.

**Fix.** It skips a `late` only if it has that id, and otherwise replaces its block.

**Tests.** `examples/python/check` gives it a `late` for a slot that it holds under another id. The script that showed the bug passes.
