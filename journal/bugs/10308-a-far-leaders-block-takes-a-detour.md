# 10308: a few blocks of a far leader reach its neighbours by a detour

Status: open

Found by a model running [102 machines](../a-machine-for-each-member.md).

**How it showed.** With one proposer and sets of 32:32, the excess at p99 was 143 and 154 ms, where the model has 16. In the first run four blocks of 150 had over three quarters of the slowest 1%, nearly all at members in Asia. Their largest part was a detour of 115 ms by way of the relays.

**Cause.** Not known. Each leader had one slot, and its site had only 33 other members with 200 Mbit/s each. So near relays may have lacked room or proof for k positions. With sets of 4:4 it hardly showed.
