# 9863: one hostile seat can make the status report a missing ancestor

Status: open

Found by a model that read the code.

**Trigger.** A key holds a seat for nine rounds or more, and builds on a block of its own that it has not finished.

**How it shows.** `status` warns of that block. That is true of the seat, but no node can mend it. Streams and readiness are not affected.

**Cause.** An ancestor counts as missing once most of its seat's newest 16 blocks descend from it. With one seat those are by three leaders or more, but a seat may stay with one key.

**Done so far.** While all later blocks of the seat are by that same key, `status` only warns and `ancestor_missing` stays 0. So a real loss in such a seat raises no alert either.

Such a seat no longer hides another seat's missing ancestor, from the status or from a spare's search: the node keeps one for each seat, and names first one that several keys build on.
`a_seat_whose_one_key_builds_on_its_own_unseen_block_hides_no_other_seats_hole` tests that.

**A fix to try.** Ask peers whether they have the block. That helps little: the node already fetches it if one has, and a standalone node has nobody to ask.
A block that a lone key withheld and one that was lost on the way look alike. To drop the warning would hide the loss, and to raise the alert would let one key page every operator.

**Test.** `one_keys_seat_hides_a_loss.py` shows the missing alert.
