# 3110: `late` names a torn block while another version replaces it

Status: fixed

Found by the script of [bug 794](794-torn-block-keeps-its-rival-from-followers.md), on a busy machine.

**How it showed.** A subscriber got `abandoned` as `lost`, then `late` for the torn block, which the node can never give, and then `late` for the peer's version.

**Cause.** The ledger gives a torn set up when it appends the other version, one commit before readers see that. A subscription that looked at the slot in between found no torn set, and took the old version's indices for whole.

**Fix.** That look leaves out the sets that were given up, as the archive's other answers do. Two holes beside it are closed too: the two lists are read in an order that can't miss a set, and a late block's own given-up set counts.

**Tests.** `no_late_names_a_torn_block_while_its_rival_is_being_committed`, and `late_names_replaced_block.py`, which widens the moment with a slow drive.

**Wrong guess.** That a recent fix had caused it. Ten runs of the script of bug 794, side by side, failed once in five on 6c29d806 and never in five on the newest build.

**Cost.** None.
