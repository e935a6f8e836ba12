# 118: a node that is catching up does not serve its own host's blocks

Status: fixed

Found by a model testing suspicions (`catching_up_serves_own_block.py`). The promise had never been built.

## Cause

The server answered every request with "catching up".

## The fix

The relay remembers the slots that the host has submitted. Requests for their sets and proofs are served, and a poll is told of them if the asker differs. Any other poll still gets "catching up".
The asker counts such a peer as holding nothing either way, so the offer can only make it wait for more. Lists are still refused, since History would take a partial one for all that the node has.

## Tests and runs

`a_node_that_is_catching_up_gives_peers_what_its_host_has_submitted`. The script passes.
Each new test was seen to fail with its defence taken out, and `testing/planted/faults.toml` has that fault.

## Cost

None. A block that has left the peers' windows is found only once the node is ready.
