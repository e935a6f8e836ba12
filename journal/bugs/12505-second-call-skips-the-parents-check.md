# 12505: a second `Produce` skips the check of its parent

Status: fixed

Found by a model testing the clients.

**Trigger.** A call breaks after `begin`, and the next names the parent by a wrong id.

**How it showed.** The node made the block, and reported `parent_root` against its leader.

**Cause.** The parent was checked only by the call that began the slot's attempt, but a later call's parent was used.

**Fix.** An attempt has no parent until its first root is offered. Until then each call is checked like the first, and a parent that is left to the node is chosen anew.

**Test.** `a_second_call_has_its_parent_checked_if_the_first_got_no_root`.

**Cost.** None.
