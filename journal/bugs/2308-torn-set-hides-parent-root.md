# 2308: `parent_root` is never reported if one of its sets was torn

Status: fixed

Found by a model testing power cuts.

**How it showed.** A child named another id than its parent had, while one of the two sets was torn. No `conflict` came, even once both were whole.

**Cause.** The check gave up for lack of a proof, and nothing ran it again.

**Fix.** A slot whose torn sets are back has its links to its parent and its children checked again. A start checks each unreported link that does not match, since a crash can come between the write-back and the report.

**Tests.** `a_parent_root_conflict_that_a_torn_set_hid_is_reported_once_the_set_is_back`, and `torn_hides_parent_root.py`.
