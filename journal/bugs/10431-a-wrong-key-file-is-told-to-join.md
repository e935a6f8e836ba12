# 10431: a node with the wrong key file is told to join as a new member

Status: fixed

Found by a model that knew only the manual, and diagnosed faults that a script had planted at random.

**How it showed.** A member's `identity.json` was replaced by another key. `run` and `doctor` both advised adding that key to the peer list on every node, or making the node a spare. Neither named the file.

**Fix.** Both say to check `identity` first.

**Tests.** `doctor_gives_the_fix_for_each_mistake` and `a_reload_mends_an_address_and_a_bad_list_changes_nothing`.
