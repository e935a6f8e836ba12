# 5118: twelve early signers crowd out honest leaders' held slots

Status: open

Found by a model testing [the holding of packets](../holding-packets.md).

**How it shows.** A node starts on RPCs that lag far. Twelve keys that each sign four far slots cost it 3 of 12 blocks, and sixteen cost it 6. It says `overload`. That breaks RP5.

**Cause.** The keys share 48 far slots, and in a tie the newest slot goes.

**Why it is open.** No fix was built. With over 64 such slots, the tracker takes them for bug 3003's flood and closes them all. Another rule for ties would only move the liars' slots.

**Test.** `held_far.py liars=16`.
