# 224: a spare never learns where other members have moved

Status: fixed

**Found by** a model testing upgrades and failovers. 0.5.0 has it too.

**Trigger.** No other member is at its listed address any more. In a list of two, one move is enough.

**How it showed.** The spare took over, called only listed addresses, and got no block until a list was edited. A demoted primary, or a second node with the member's key, never became ready.

**Cause.** Only a vote followed the moves in an answer, and a spare holds none.

**Fix.** A spare notes the moves that its member reports, in the file `addresses`. One with the member's key follows them at once. Any other can't, since peers don't answer its key.
It greets each peer at both addresses when it takes over, and asks at both when it has lost its member. An address still counts only once the peer has proved its key there.

**Not taken.** Trusting the primary's word. That is simpler, but the primary could then aim the spare's fragments at a third party.

**Test.** `a_spare_finds_its_peers_though_none_is_at_its_listed_address` and `a_spare_asks_a_peer_that_has_moved_where_its_primary_went`.

**Cost.** A spare with the member's key calls a moved peer that is down twice a second, in a cluster of up to 128. A spare that starts after its primary died, on an empty folder, has nobody to learn from.
