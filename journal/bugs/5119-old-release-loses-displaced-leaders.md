# 5119: a stay on 6c29d806 during a trial loses the way back

Status: open

Found by a model testing [the holding of packets](../holding-packets.md).

**How it shows.** The right RPC is down, and a wrong one's leaders are on trial. 6c29d806 runs on the folder, and then this release again. It took 0 of 10 blocks, which breaks RP5. It takes all once the right RPC is back.

**Cause.** Probably 6c29d806 writes the epoch's file anew, without the displaced leaders, which it does not know.

**Why it is open.** No fix was built. The displaced leaders and the RPCs' words would need a file of their own, which one write could not keep in step with the epoch's.

**Test.** `held_trial.py via=old`.
