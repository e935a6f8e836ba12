# 10120: relays that send only to the leader delay a far leader's first blocks

Status: open

**Trigger.** One proposer is at full load in a cluster of over 64 members. A third of the stake sends fragments to the leader alone, and lies as witnesses. The leader is far from most witnesses.

**How it shows.** A few sets reach too few members, and come by repair. In the model the excess is 150 to 710 ms at p99 on three seeds, and up to 3 of 76,000 blocks take over 4 s. The tree and lanes gave 565 ms where near relays give 385.

**Cause.** Over half of all slots have three or more liars among their nine witnesses, and every set then looks lost. The leader reroutes only about 4,096 fragments of a slot, and has spent those on the first 205 sets.
A later set that liars do hide is left to repair, until the witnesses' verdicts have given its relays understudies. For a far leader that takes most of its first slot.

Counting a position as back once most witnesses have it halved the blocks that need repair. But five liars could then cover for a relay, where it takes seven now.
[The journal](../near-relays.md#repeats-beside-lying-witnesses) has the trials, and the part that is fixed.

Since all parity goes out, the first seed gives 164 ms at p99 and 1.3 s at most. A [second allowance](../all-parity.md#trials-that-gained-nothing) for rerouting gained nothing.

**Test.** `relays_that_send_only_to_the_leader_leave_few_blocks_to_repair` is expected to fail.

```sh
keelway-model third-echoes --validators FILE --round-trips FILE    # and with --tree-only
```
