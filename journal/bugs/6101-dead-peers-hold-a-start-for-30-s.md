# 6101: dead peers hold a start for 30 s

Status: fixed

Found by the simulator's tests. The fix of bug 4315 caused it.

**How it showed.** Two of 20 members started, and the rest were silent. They must be ready in 15 s, and took over 30.

**Cause.** That fix gave silent peers the 30 s that are promised only to peers that have answered. The test is right, and is unchanged.

**Fix.** Silent peers get 14 s, from the start or from the last round of tries that reached nobody.

**What failed.** To count the 14 s from the first answer. The test still failed, since among 20 members the two can take seconds to find each other.

**Cost.** Two starters are ready without the window after a cut of about 14 s, down from 30. Two tests of bug 4315 now have that bound.

**Tests.** `dead_peers_are_given_up_on_when_none_is_left`. `stalls_keep_starter_unready.py control=1 wait=28` shows it on processes.

**Since 0.8,** two of 20 no longer start by themselves, since a node is [unready when unsure](../unready-when-unsure.md). The test became `two_starters_stay_unready_until_the_silent_peers_answer`. The 14 s are left for just a third that is silent, which the script shows.
