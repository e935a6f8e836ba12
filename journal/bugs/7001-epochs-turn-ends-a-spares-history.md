# 7001: an epoch's turn ends a spare's History

Status: fixed

Found by a model that checked a record of clients' requests.

**How it showed.** Without a peer list, and with no fault, a History that was open on a spare at an epoch's turn ended with "cut off". That was 74 of 1,287 calls, with epochs of 10 slots.

**Cause.** New stakes replace the membership, as a reload does. That counted as an arrival for any node that did not stay a member, and an arrival voids open searches. A spare that stayed a spare was overlooked.

**Fix.** A node that stays the spare of the same member has not arrived.

**Cost.** None.

**Test.** `spare_history_at_epoch_turn.py`.
