# 13205: a spare never follows the only member of a list to a new address

Status: fixed

Found by a model testing the operator's steps.

**How it shows.** The only member moves, with or without its data folder. Its spare gets no block, and fails with `no_member`, which the manual says means to fail over. That makes two members.

**Cause, from reading.** A member tells its peers of a move, and its spares learn of it from them. The only member has no peer to tell. A spare's stored address only admits that spare's calls.

**Fix.** Every 2 s the only member greets each spare that does not follow it, at its stored address. The spare checks that claim as it does any other, so it leaves no member that still answers and ranks higher.

**What no node can do.** A member that moves without its folder knows no spare's address, and the spare does not know the new one. The manual says to put that into the spare's peer list.

**Test.** `moved_sole_member_loses_spare.py`.
