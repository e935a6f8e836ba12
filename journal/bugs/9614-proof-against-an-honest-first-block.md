# 9614: an honest leader gets a proof against it as a chain starts

Status: fixed

Found by a model that tested four validators on a new chain.

**How it showed.** Every node reported a `parent_root` conflict for the second slot that was led.

**Cause.** A first block named the slot before it, with an id of zeros. That slot's leader was still making a first block too. Once that was whole, the zeros were a wrong id.

**Fix.** A first block names its own leader's previous slot. The format demands an earlier slot, so in a key's very first slot it names slot 0, or the earliest that it can. `MayLead` therefore never offers slot 0.

**Test.** `a_first_block_names_no_slot_in_which_another_leader_may_yet_begin_the_chain`.
