# 4704: without a list, a spare behind its primary's NAT never works

Status: fixed

Found by a model testing the operator's tools.

**How it showed.** Both had forwarded ports and `advertise`, behind a router that does not turn calls to its outside address back in. The spare joined by the primary's inside address, and then got no block.

**Cause.** After joining, it called only the address in the primary's record.

**Fix.** A spare whose member is silent asks at its entrypoints, and where it last saw its own spares. If the member proves its key there, names its known address, and still does not answer at that one, the spare calls it by this detour. Unless a NAT lies between them, it names its own inside address, so that the call-back works and it is fed. The detour ends when the member moves, or answers at its own address.

**Not chosen.** Moving the member's location would let a peer that passes connections on become its address, and the spare would report that to others.

**Cost.** Every 2 s, a spare without a list greets each such address while its member is silent, and the member's own while it has a detour.

**Test.** `spare_behind_same_nat.py`, which also fails over.
