# 9741: a late fragment of a missed ancestor delays its ending

Status: fixed

Found by the audit's scenario `lost-syncs`, as `no-silent-hole`. 0.7.0 has the same rule.

**How it showed.** A node with a window of 6 s missed slots 1062 to 1067, and then delivered their descendant. Almost 3 s later the first sets of 1062 and 1063 came again. The slot 1062 and its parent ended 9 s after the descendant, where 8 s are promised.

**Cause.** A slot that has been seen is no hole, so the gap leaves it out, and it ends by its own timer. That starts with its first fragment, and again when a link makes it owed. Anyone can repeat a fragment, and so put an ending off by almost a window.

**Fix.** When an owed slot's timer runs out, each open slot below it that has left the window expires too, unless more of it is on its way. It would have ended then if it had never been seen.

**Not chosen.** To let a parent's debt take over its child's timer. That does nothing if the slot in between is unseen, so that no link leads to the parent.

**Test.** `an_ancestor_whose_first_fragment_comes_late_ends_no_later_for_that`.

**What stays.** A slot that the host's root holds in the window still expires only once a link makes it owed.
