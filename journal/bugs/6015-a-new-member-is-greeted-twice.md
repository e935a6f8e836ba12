# 6015: a new member of a large cluster is greeted twice as often

Status: fixed

It came with the fix of [bug 4710](4710-restarted-node-displaces-heir.md). A test found it, and no release had it.

**How it showed.** Among 200 members whose notes were slow, a new one got 78 to 110 greetings, against 35 to 55 before. The test allows 99, and failed in about one run of six.

**Cause.** A peer asks a member's known address again once a new one has answered. If a greeting had meanwhile moved the member there, it asked the same node twice.

**Fix.** That node's answer then counts for both. The test is unchanged, and 16 runs had 43 to 55 greetings.

**Wrong guesses.** We blamed an unseeded draw, the recalling of moves at a start, and the heir's announcement.

**Test.** `a_busy_cluster_takes_a_new_member_by_notes_and_blames_nobody_for_other_stakes`.
