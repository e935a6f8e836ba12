# 2412: two upstreams that disagree make the slot length flip

Status: fixed

Found by a model testing observers.

**How it showed.** `status` said 100 ms and 400 ms by turns, several times a second.

**Cause.** Any upstream could extend the list of lengths, and the first then cut it back.

**Fix.** A later upstream's lengths count only while every earlier one is gone, and only if they keep what that one said.

**Test.** `a_later_upstream_changes_the_slot_length_only_while_the_first_is_gone`, and `slot_lengths_flap.py`.
