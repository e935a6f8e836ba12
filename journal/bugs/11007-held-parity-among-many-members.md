# 11007: among over 64 members, blocks die with a leader that held parity back

Status: fixed

Found by a model reading the code, and shown by one testing near relays. It is [bug 10360](10360-held-parity-dies-with-its-leader.md), where the trigger was loss. Here a third of 70 members die, and 9 of 12 blocks were lost.

**Fix.** A leader [sends all parity at once](../all-parity.md). The script that showed this bug now passes.

**Test.** `a_set_outlives_its_leader_when_a_fifth_is_suddenly_lost_or_a_third_of_the_relays_withhold`.
