# 3028: `late` comes for a block whose first sets are trimmed

Status: fixed

Found by a model checking a record of clients' requests.

**How it showed.** A block was finished long after it had begun, and a trim took its first sets. A subscriber that then started at the oldest got `gap` and `late` for it, and a fetch said `not_found`.

**Cause.** A subscription makes a `late` of the `block` of a slot that has ended for its consumer. It looked for torn sets first, but not for trimmed ones.

**Fix.** A slot that was not closed where the log begins is treated like one with a torn set: its `late` comes at the log's end, and only if the log holds the whole block.

**Tests.** `no_late_comes_for_a_block_whose_first_sets_are_trimmed`, and `late_for_trimmed_block.py`.

**Cost.** Such a `late` comes later, and has no `seq`.

**Not tried.** A trim can also fall among the sets of a peer's late block, whose slot was closed before. That is [bug 3114](3114-late-for-a-trimmed-late-block.md).
