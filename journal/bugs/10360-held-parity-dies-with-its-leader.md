# 10360: parity that is held back dies with its leader

Status: fixed

Found by a model testing near relays. No release has it.

**Trigger.** In a cluster of over 64 members, a fifth of all packets begin to be lost, or a third of the relays to withhold. The leader goes down right after it has sent, before the end of its turn.

**How it showed.** On 70 real nodes, no member got 3 of 16 such blocks. With 0.7.0, all got all 16.

**Cause.** Only 46 of a set's 64 positions had left the leader, and fewer than 32 of those reached any member.

**Fix.** A leader [sends all parity at once](../all-parity.md).

**Test.** `a_set_outlives_its_leader_when_a_fifth_is_suddenly_lost_or_a_third_of_the_relays_withhold`.
