# 931: a lying peer holds up a fill's other missing blocks

Status: fixed

Found by the simulator, in one of 8,000 seeds.

**Trigger.** A fill asks `History` for a run of missing slots. A later block, which the call reads to check them, is listed by a lying peer that does not give it.

**How it shows.** At e067956c, `keelway-sim --first 6277 --seeds 1` fails with "a consumer still waits for [1034]". [Taking back the pace by probes](../catching-up-by-probes.md#why-it-was-taken-back) changed that seed's course, and did not fix this.
The call for slots 1013 to 1016 named its gap after 1.4 s. It then asked the liar five times for block 1020, at doubling intervals, and ended 83 s later.
A fill makes one call at a time, so it did not ask for block 1034, which an honest peer had all that time. With a longer deadline that block came, and the seed passed.

**Cause, from the trace alone.** A call waits for a block's only holder with growing patience, even once it has answered for every slot that was asked for.

**The whole kind.** A liar can hold a call at any slot: past the range, as here, inside it, or in a look at many runs. It can list a block and sit on it, trickle a block of its own, or be slow to list.
The call has to wait, since a slow honest holder looks the same. The fault was that the fill's other slots waited with it.

| Option | Why not |
| --- | --- |
| Bound the wait once every slot is answered for | It mends this trace alone. The liar moves its block into the range |
| Drop a slow call, and try again later with more time | A slow holder's block is fetched several times, and the longer tries hold up the other slots again |
| A second call that looks at all wanted slots | It gives the oldest first, so the same slot holds it |
| Have the node give a look's blocks in any order | The fill must also work with nodes of 0.6.0 |

**Fix.** The slow call goes on. Once it has given nothing for 3 s, a second call looks at all wanted slots. If that goes quiet too, it is dropped, and each half of its slots gets a look. So the slow slots end up alone.
The pause between such looks doubles while none ends, so a slow link or a large cluster sees few of them. A liar can still delay the block of the very slot that it lists, for as long as `History` waits for one peer.

**Tests.** In `liar_holds_fill.py`, on a real node, the blocks behind the liar's slot come after 14 s. Before the fix, they had not come after 35 s.
`a_liar_that_holds_every_call_at_its_slots_holds_up_no_other_block_of_a_fill` and `a_large_block_and_one_whose_holder_recovers_come_past_a_call_that_is_held` fail without the fix.
`a_slow_call_is_never_cut_short_and_the_looks_beside_it_become_rare` bounds its cost.
