# 6106: a fetch that has begun to give a block says `not_found` after a cut

Status: fixed

Found by a model testing the core. 5ace9086 says `busy`.

**How it showed.** A spare's block of 18 MB had no room in its member's log, and so was fetched twice. The member was cut off for 5 s in between.

**Cause.** `next_piece` took the block for trimmed everywhere, without asking whether the node was settled.

**Fix.** It follows the rule of bug 6105, and otherwise says `busy`.

**Tests.** `open_call_denies_spares_block.py call=fetch eager=1`.

**Since 0.8.0.** [The three answers](../has-lacks-or-does-not-know.md) have replaced this fix, and its Rust tests. The scripts are unchanged.
