# 13954: the spare of a former spare begins a second chain

Status: open

Found by a model testing the fix of [bug 13005](13005-a-sole-member-forgets-that-its-chain-has-begun.md).

**Trigger.** A sole member's spare has heard of a block, but has none. It takes over, and gets a new spare before it has led. That one takes over in turn.

**How it shows.** `MayLead` offers no parent.

**Cause.** `chain-begun` names no block, so the node's list is empty, and its spare hears of none.

**A fix, not tried.** Keep a block's name in the file, and list it while the log has none. It must be the newest, or be marked as no parent.

**Test.** `heir_of_spare_begins_second_chain.py`.
