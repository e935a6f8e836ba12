# 196: a stranger who repeats one old packet holds a true `gap` back

Status: fixed

Found by a model testing the fix of bug 20, which caused it. A node on the clock that had heard few leaders missed a parent, and then got no more blocks. While someone resent one genuine old packet, no `gap` came.

**Cause.** An authentic packet from behind the window suggests a fast clock, and makes gaps wait for more leaders. Each repeat renewed that wait.

**Fix.** Only a newer slot of a leader renews it. One mark for all leaders would let a liar sign a high slot and so hide the honest ones.
Someone who replays a recorded chain in order can still renew it, as long as the record lasts and under a third of the leaders are heard live. A node with a fast clock hears just that.

**Test.** The finder's script passes on a real node, and failed before. [Bug 311](311-late-leader-holds-gap.md) added a test.
