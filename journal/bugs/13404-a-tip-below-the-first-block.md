# 13404: a tip below the chain's first block begins a second chain

Status: fixed

A model testing [the new rule](../evidence.md) found it.

**How it showed.** The members of a young chain restarted with `genesis-unix-ms` raised too far. The next block had no parent, though the logs held later ones. So it was on a wiped member with a slow clock.

**Cause.** The node looked for later blocks only inside its window, and counted a peer that named only later ones as holding none.

**Fix.** Any block outside the slot's own round shows that the chain has begun.

**Tests.** `tip_below_first_block.py`, and `a_chain_is_new_only_once_two_thirds_have_listed_no_block`.
