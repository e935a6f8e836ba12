# 68: conflicts are lost past some bounds

Status: open

It was a known limit of 0.5.0, found by a model reading the code.

**Trigger.** A lying leader passes the bounds on links, remnants or dropped roots.

**How it would show.** A conflict is not reported.

**Cause, by reading.** The node keeps a bounded number of links, remnants and roots of dropped sets. A rival of one that it has let go meets nothing to compare with.

**Shown.** `parent_root_past_its_bounds.py` shows two cases on a real node, with 1,100 blocks between a parent and its child. Both pass with 20.

**Fixed: a child of an old block.** The node kept the last 256 closed blocks that have a child, so a fork from an older one was never checked. The sequencer now hands such a child to the checks of [bug 141](141-conflict-goes-unreported-untried.md), which read the parent from the log.
`a_child_is_held_against_a_parent_that_only_the_log_still_knows` failed without that, and the script passes with `how=parent_first`.

**Still open.**

- A parent that comes after over 1,024 other first sets have waited for theirs. The log has no index by parent, and a child may lie 65,535 slots above. CI runs `how=child_first` and expects it to fail.
- One root under two names, past 256 dropped sets in a slot. Neither set can be delivered, since the recovery of either fails and is reported. Keeping every root would raise the memory of each set that a liar opens. No script shows this.
- A set that is dropped again and again keeps 16 further remnants in a slot. What later ones showed is forgotten, and counts again once those fragments come again.
