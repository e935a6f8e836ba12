# 975: a stolen delegate's key makes an observer trust the thief for good

Status: fixed

**Found by** a model that read delegation's use of keys, and shown on running nodes. No release had it.

**Trigger.** An observer names a member as `KEY@ADDR`. A thief runs that member's delegate, with a peer list that has a key of its own as the next one at that address.

**How it showed.** After the delegation's last slot, the observer followed its upstream to the thief's key and stored that. It took a false schedule from there, and delivered the thief's blocks.

**Cause.** Any node that had proved a trusted key could name further ones. For observers, a delegate could so delegate on, and without an end.

**Fix.** An observer takes no further key from a delegate. So after a rotation of a validator that delegates, its observers' `upstream` must be corrected by hand.

**Test.** `observer_trusts_stolen_key.py how=ended`, in testing/known-issues/scripts.
