# 4311: a wiped member is ready alone, on the word of an entrypoint with old stakes

Status: fixed

Found by a model testing the fix of [3208](3208-unstaked-entrypoint-blocks-start.md), which caused it in ce23dcd3.

**Trigger.** An entrypoint has lost its stake, and got its last epoch while one key had all stake. A second member has joined since. The first is wiped, and can't reach the second at its start.

**How it showed.** It was ready after 1.9 s with 0 of 16 blocks.

**Cause.** The entrypoint left its record out of the page, and the caller joined by that empty page. So one side's stakes decided.

**Fix.** ce23dcd3 is undone, so pages have their records again. The callee only marks the page if by its stakes the caller is the only key. The mark matters only where the call would fail by [3205](3205-joins-with-old-stakes.md)'s rule, and only if the caller's stakes name no other key either. The node then acts as if it had not named that entrypoint.

**Why that is safe.** Such an entrypoint never lets a node in, even if both sides have old stakes. The node must still name itself, wait for its other entrypoints, and wait for callers.

**What would not do.** To join whenever both sides agree: both may be stale. To answer "not joined": a first node would then stop waiting for its other entrypoints. A new field or denial: older callers can't read it, so the mark is a value of `instance`.

**Tests.** `a_wiped_node_joins_beside_a_retired_one_only_as_the_first_and_if_both_know_no_other_key`, and `stale_entrypoint_lets_join_alone.py`.

**Cost.** A wiped only member must name itself, and waits 3 s.
