# 5603: one failure of a host's signer keeps a member out for good

Status: fixed

Found by a model testing the clients.

**How it showed.** An embedded member's `Signer` gave zeros during its start, and then worked. After 60 s the node was still `joining`, and its peers found its record forged.

**Cause.** A `Signer` can't report a failure. The node kept its own record, unchecked, until one of its fields changed.

**Fix.** A signature that is kept is checked first. Without a record, the node signs again when it next needs one. The seal of a takeover had the same mistake, and would have stored a key under a pad that anyone knows. Now that key is left out, and the call says `not_stored`. Bug 903 had dealt with the tickets' secret.

**Cost.** Two checks of a signature for each new record.

**Tests.** `signer_outage.py`, and `a_signer_that_fails_seals_no_key`.
