# 13603: on a node that has just begun, one turn passes for the switch

Status: fixed

Found by a model testing the second fix of 12202. No release had it.

**Cause.** Three quarters of the newest blocks needed a header, however few blocks the node had.

**Fix.** It takes 24 blocks with a header.

**Test.** Only the finder's script checked it, which the project does not have.
