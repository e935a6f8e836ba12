# 11038: `Follow` gives only the first conflict of each kind in a slot

Status: open

Found by a model reading the code, and shown by one testing the clients.

**Trigger.** A leader signs a second version of several sets of one slot.

**How it shows.** `Subscribe` names each of those sets in a `conflict`, and `Follow` only the first. The follower still gets the proof, and the slot's `abandoned`.

**Cause.** `Gate::offer_conflict` gives only conflicts with a proof. A follower's list names a conflict by slot and kind, so it can't say which sets it has had, and an entry for each set would let a liar fill the list.

**Not tried.** Giving the others as `drop` is given, only while the call lasts and with no entry in the list. It is a few lines, but it breaks the documented promise that a follower's `conflict` has a proof and comes once for each slot and kind. The simulator and the testnet hold the node to that, and a consumer may verify each proof. After a failover the other sets would also repeat. So the contract has to choose between the two first.

**Script.** `follow_omits_conflicts.py`.
