# 931: a lying peer holds up a fill's other missing blocks

Status: open

Found by the simulator, in one of 8,000 seeds. It was not tried on real nodes.

**Trigger.** A fill asks `History` for a run of missing slots. A later block, which the call reads to check them, is listed by a lying peer that does not give it.

**How it shows.** At e067956c, `keelway-sim --first 6277 --seeds 1` fails with "a consumer still waits for [1034]". [Taking back the pace by probes](../catching-up-by-probes.md#why-it-was-taken-back) changed that seed's course, and did not fix this.
The call for slots 1013 to 1016 named its gap after 1.4 s. It then asked the liar five times for block 1020, at doubling intervals, and ended 83 s later.
A fill makes one call at a time, so it did not ask for block 1034, which an honest peer had all that time. With a longer deadline that block came, and the seed passed.

**Cause, from the trace alone.** A call waits for a block's only holder with growing patience, even once it has answered for every slot that was asked for.

**Proposed fix.** Bound that wait once all the slots are answered for, or let a fill look at its other missing slots beside a slow call.
