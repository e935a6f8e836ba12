# 13205: a spare never follows the only member of a list to a new address

Status: open

Found by a model testing the operator's steps.

**How it shows.** The only member moves, with or without its data folder. Its spare gets no block, and fails with `no_member`, which the manual says means to fail over. That makes two members.

**Cause, from reading.** A member tells its peers of a move, and its spares learn of it from them. The only member has no peer to tell. A spare's stored address only admits that spare's calls.

**A fix, not tried.** A member that starts greets each spare at its stored address.

**Test.** `moved_sole_member_loses_spare.py`.
