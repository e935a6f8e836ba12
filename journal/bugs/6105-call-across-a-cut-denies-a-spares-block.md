# 6105: a call that spans a cut denies a spare's block

Status: fixed

Found by two models testing earlier fixes. The fix of bug 5703 missed it.

**How it showed.** A member was cut off for 5 to 8 s. Calls that were open at the heal said `not_found` of its spare's blocks, or passed over them.

**Cause.** A call asked whether the node was settled only as it began. The spare's lease ended during the call, and a peer's answer after the heal passed for contact.

**Fix.** A search takes a mark as it begins. It may deny a block only if no lease has ended since, and the node has neither taken over nor changed its role. Otherwise a fetch settles and searches again, and says `busy` after three searches. History says `catching_up`. A node that is settled and has no spare left may deny again, so stopping the only spare does not spoil every open call.

**Cost.** A History that is open during a spare's absence or a takeover can end with `catching_up` at its next hole, and must be called again.

**Tests.** `fetch_across_a_cut_denies_spares_block.py`, `open_call_denies_spares_block.py call=history`, and `a_search_across_a_spares_absence_counts_only_if_that_has_gone_for_good`.

**Since 0.8.0.** [The three answers](../has-lacks-or-does-not-know.md) have replaced this fix, and its Rust tests. The scripts are unchanged.
